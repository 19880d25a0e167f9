package wire

import (
	"cmp"
	"math"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

func (c *coder) codeSlowdown(slowdown *roster.Slowdown) {
	codeUnsigned(c, &slowdown.Delay, uint64(roster.MaxDelay/roster.DelayUnit))
	codeUnsigned(c, &slowdown.Serialization, uint64(roster.MaxSerialization/roster.SerializationUnit))
}

// codeEntries codes each distinct condition once, followed by the set of controllers that have it.
func (c *coder) codeEntries(entries *roster.Entries) {
	classes := entries.ListClasses()
	codeList(c, &classes, MaxDatagramBytes/roster.ClassBytes, func(class *roster.Class) {
		c.codeSlowdown(&class.Slowdown)
		codeUnsigned(c, &class.Defects, math.MaxUint8)
		c.codeMembers(&class.Members)
	})
	if !c.isDecoding {
		return
	}
	for _, class := range classes {
		for _, id := range class.Members {
			*entries = append(*entries, roster.Entry{ID: id, Condition: class.Condition})
		}
	}
	slices.SortFunc(*entries, func(a, b roster.Entry) int { return cmp.Compare(a.ID, b.ID) })
	for index := 1; index < len(*entries); index++ {
		c.require((*entries)[index-1].ID < (*entries)[index].ID)
	}
}

// codeVotes codes which of the four groups have votes, and then the count and the sum of each of those.
func (c *coder) codeVotes(votes *roster.Votes) {
	groups := votes.ListGroups()
	var isPresent [len(groups)]bool
	for index, group := range groups {
		isPresent[index] = group.Count > 0
	}
	c.codeFlags(&isPresent[0], &isPresent[1], &isPresent[2], &isPresent[3])
	for index, group := range groups {
		if isPresent[index] {
			codeUnsigned(c, &group.Count, model.MaxControllers)
			c.codeUint32(&group.Sum)
			c.require(group.Count > 0)
		}
	}
}
