package goose

import (
	"bytes"
	"cmp"
	_ "embed"
	"encoding/xml"
	"slices"
	"strings"
	"text/template"

	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

//go:embed icd.xml.tmpl
var descriptionText string

var descriptionTemplate = template.Must(template.New("icd").Funcs(template.FuncMap{
	"escape": func(text string) (string, error) {
		var escaped strings.Builder
		err := xml.EscapeText(&escaped, []byte(text))
		return escaped.String(), err
	},
	"add": func(a, b int) int { return a + b },
}).Parse(descriptionText))

// logicalNode is a GGIO node of the ICD file.
type logicalNode struct {
	Prefix, Description string
	Instance            int
	Members             []member
}

// FormatDescription returns the ICD file of controller id, in the SCL of edition 2. It has the control blocks that the
// controller publishes with the feeders of cluster.
func FormatDescription(options Options, cluster *config.Config, id model.NodeID) ([]byte, error) {
	validated, err := newIdentity(options, id)
	if err != nil {
		return nil, err
	}
	isPublished, feederNames, table := [controlBlockCount]bool{true}, map[int]string{}, cluster.Cluster.Policy.Feeders
	for index, end := table.FindSite(id); index < end; index++ {
		point := int(table[index].Point)
		isPublished[getSetIndex(point)], feederNames[point] = true, cluster.FeederNames[index]
	}
	sets := dataSets[:1:1]
	nodes := []logicalNode{{"OUT", "Output", 1, sets[0].Members}}
	for _, set := range dataSets[1:] {
		if !isPublished[set.Index] {
			continue
		}
		sets = append(sets, set)
		for members := range slices.Chunk(set.Members, 2) {
			point := members[0].Instance
			nodes = append(nodes, logicalNode{"FDR", cmp.Or(feederNames[point], "No feeder"), point, members})
		}
	}
	var description bytes.Buffer
	err = descriptionTemplate.Execute(&description, map[string]any{
		"Options": validated.Options, "Site": cluster.Controllers[id].Name, "Sets": sets, "Nodes": nodes,
		"Destination":   strings.ToUpper(strings.ReplaceAll(validated.destination.String(), ":", "-")),
		"LogicalDevice": logicalDevice, "Revision": revision, "OutputMembers": sets[0].Members,
		"MinTime": minInterval.Milliseconds(), "MaxTime": maxInterval.Milliseconds(),
	})
	return description.Bytes(), err
}
