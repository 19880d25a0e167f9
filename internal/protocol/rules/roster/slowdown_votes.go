package roster

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/membership"
)

// A roster states the slowdown of most links as Network, and has an entry for each link that is slower still.

const (
	// ClassBytes is what a distinct condition takes on the wire, without its members.
	ClassBytes = 5
	// maxConditionBytes leaves a third of a datagram to the rest of a roster.
	maxConditionBytes = 950
	// MaxRequests entries of 30 classes fit maxConditionBytes in a cluster of any size.
	MaxRequests = 400
	// toleratedDelay is how much slower than Network a single link may be without an entry, which would delay everyone's action: 5 ms, which
	// the schedule's margins cover, and the quarter that a measurement adds. Such a link still votes, so a small delay of most links is recorded.
	toleratedDelay = 8
	// From narrowSerialization on, which is about 160 kbit/s, a link can be too narrow for the roles that a faster one would take.
	narrowSerialization = 25
	// These are the shares of such links above which Network states them and below which entries do.
	minRaisingPercent, maxLoweringPercent = 85, 70
	// minFastCount fast acceptors suffice to coordinate.
	minFastCount = 5
)

// VoteGroup sums one component of the slowdowns of Count controllers.
type VoteGroup struct{ Count, Sum uint32 }

func (g VoteGroup) getMean() uint16 { return uint16(min((g.Sum+g.Count/2)/g.Count, math.MaxUint16)) }

// ComponentVotes holds the controllers that measure clearly more or less of one component than Network states.
type ComponentVotes struct{ Slower, Faster VoteGroup }

// Votes holds the votes on both components of Network.
type Votes struct{ Delay, Serialization ComponentVotes }

func newComponentVote(measured, network uint16) (vote ComponentVotes) {
	if isClearlyAbove(measured, network) {
		vote.Slower = VoteGroup{1, uint32(measured)}
	} else if isClearlyAbove(network, measured) {
		vote.Faster = VoteGroup{1, uint32(measured)}
	}
	return vote
}

// NewVote returns the vote of one controller. Only acceptors vote on the rate, because only they receive a burst in each slot.
// The others vote against a rate at which nobody could coordinate, because their links may be the only ones that can.
func NewVote(measured, network Slowdown, cluster *model.Cluster, isAcceptor bool) Votes {
	vote := Votes{Delay: newComponentVote(measured.Delay, network.Delay)}
	if isAcceptor || IsNeededFastLink(measured, network, cluster) {
		vote.Serialization = newComponentVote(measured.Serialization, network.Serialization)
	}
	return vote
}

// IsNeededFastLink reports whether a link is clearly faster than network, under which nobody could coordinate.
func IsNeededFastLink(measured, network Slowdown, cluster *model.Cluster) bool {
	return measured.Serialization < network.Serialization/2 && NeedsFastLinks(cluster, network.Serialization)
}

// ListGroups returns the four groups, in the order of the wire format.
func (v *Votes) ListGroups() [4]*VoteGroup {
	return [...]*VoteGroup{&v.Delay.Slower, &v.Delay.Faster, &v.Serialization.Slower, &v.Serialization.Faster}
}

// Add adds the votes of other controllers.
func (v *Votes) Add(other *Votes) {
	added := other.ListGroups()
	for index, group := range v.ListGroups() {
		*group = VoteGroup{group.Count + added[index].Count, group.Sum + added[index].Sum}
	}
}

// selectValue returns the component of Network that voterCount controllers call for. A majority raises it.
// Lowering takes three fifths, so that no split of the links makes it alternate, and room for the entries of the others.
func (v ComponentVotes) selectValue(current uint16, voterCount, memberCount int) uint16 {
	switch fasterCount := int(v.Faster.Count); {
	case 2*int(v.Slower.Count) > voterCount:
		return v.Slower.getMean()
	case 5*fasterCount > 3*voterCount && (voterCount-fasterCount)*memberCount <= MaxRequests*voterCount:
		return v.Faster.getMean()
	default:
		return current
	}
}

// selectSerialization is selectValue for the rate. Network treats the fast links as slow too, and gives their roles to slow ones.
// So entries state narrow links if they can, unless nearly all are narrow and can still coordinate.
// needsEntries reports that the lowered value leaves many uncovered.
func (v ComponentVotes) selectSerialization(current uint16, voterCount int, cluster *model.Cluster) (value uint16, needsEntries bool) {
	memberCount := cluster.CountMembers()
	if v.Faster.Count >= minFastCount && NeedsFastLinks(cluster, current) {
		return v.Faster.getMean(), true
	}
	switch value = v.selectValue(current, voterCount, memberCount); {
	case memberCount > MaxRequests || value < narrowSerialization:
	case value > current && 100*int(v.Slower.Count) <= minRaisingPercent*voterCount,
		value > current && memberCount-int(v.Slower.Count) >= minFastCount && NeedsFastLinks(cluster, value):
		return current, false
	case value == current && 100*int(v.Faster.Count) > (100-maxLoweringPercent)*voterCount:
		return v.Faster.getMean(), true
	}
	return value, false
}

// NeedsFastLinks reports whether entries must state a slowdown by serialization, so that the links without it get the roles.
func NeedsFastLinks(cluster *model.Cluster, serialization uint16) bool {
	return cluster.CountMembers() <= MaxRequests && serialization >= narrowSerialization && !canCoordinate(cluster, serialization)
}

// canCoordinate reports whether the default link of cluster carries a coordinator's datagrams under a slowdown by serialization.
func canCoordinate(cluster *model.Cluster, serialization uint16) bool {
	capacity := model.GetCapacity(cluster.Link.BudgetPerSlot, cluster.Link.GetSerializationTime(model.TypicalPayloadBytes)+time.Duration(serialization)*SerializationUnit)
	return capacity > model.GetCommitteeSize(cluster.CountMembers(), cluster.MaxFaults)/2+membership.CoordinatorBudgetMargin
}

// LinkReports is what the acknowledgements of one round state about the links.
type LinkReports struct {
	Requests Entries
	Votes    Votes
	// Committee holds the controllers that vote on the rate.
	Committee []model.NodeID
}

// GetRequest returns the condition that id must ask for, and false if the roster needs no change.
func (r *Roster) GetRequest(id model.NodeID, measured Condition, memberCount int, isAcceptor bool) (Condition, bool) {
	current, delay, serialization := r.Conditions.Find(id), measured.Slowdown.Delay, measured.Slowdown.Serialization
	if measured.Slowdown = measured.Slowdown.removeCovered(r.Network); measured.Slowdown.Serialization == 0 && int(measured.Slowdown.Delay) <= int(r.Network.Delay)+toleratedDelay {
		measured.Slowdown.Delay = 0
	}
	// Most defects only keep roles away. Once a third of the controllers have one, the rest must share the roles anyway. CheckAbsence and the status need the others.
	if measured.Defects != 0 && current == (Condition{}) && r.Conditions.countDefects() >= max(memberCount/3, 1) {
		measured.Defects &= PlannedAbsences | DefectFailedDisk | DefectClock | DefectNoLease
	}
	// The votes of this round can lower Network. The rounds would then be too short for a slow acceptor to ever get an entry.
	// So it also asks for a delay that Network covers. A draft drops that request unless it lowers Network.
	if isAcceptor && delay > toleratedDelay && !isClearlyAbove(delay, r.Network.Delay) {
		measured.Slowdown.Delay = delay
	}
	isNeeded := measured != current
	// A request replaces the whole entry. If a draft lowers a narrow Network, one without the rate would record a fast link.
	if r.Network.Serialization >= narrowSerialization {
		measured.Slowdown.Serialization = serialization
	}
	return measured, isNeeded
}

func (e Entries) countDefects() (count int) {
	for _, entry := range e {
		if entry.Defects != 0 {
			count++
		}
	}
	return count
}

// boundBytes returns at least the encoded size of the entries. A class is a bitmap, or a byte per member and one more for each gap of 128 IDs.
func (e Entries) boundBytes(clusterSize int) (byteCount int) {
	for _, class := range e.ListClasses() {
		count := len(class.Members)
		byteCount += ClassBytes + min(clusterSize/8+1, count+min(count, clusterSize/128))
	}
	return byteCount
}

// draftLinks returns the Network and the Conditions of the successor of base. No slowdown is ever
// dropped for lack of room: while the entries exceed a datagram, Network rises to cover the smallest of them.
func draftLinks(base *Roster, cluster *model.Cluster, reports *LinkReports) (Slowdown, Entries) {
	memberCount := cluster.CountMembers()
	listedAcceptors := slices.DeleteFunc(slices.Clone(reports.Committee), base.Unlisted.Contains)
	serialization, needsEntries := reports.Votes.Serialization.selectSerialization(base.Network.Serialization, len(listedAcceptors), cluster)
	delay := reports.Votes.Delay.selectValue(base.Network.Delay, memberCount-len(base.Unlisted), memberCount)
	network := Slowdown{min(delay, uint16(MaxDelay/DelayUnit)), min(serialization, math.MaxUint8)}
	// The votes do not name the slow links. So each acceptor keeps its slowdown as an entry, until it withdraws that.
	var kept Entries
	keepers := reports.Committee
	// Where only the fast links can take the roles, their requests name them. The others may not have measured their rates.
	if needsEntries && NeedsFastLinks(cluster, base.Network.Serialization) {
		keepers = cluster.ListMembers()
	}
	for _, id := range keepers {
		if needsEntries {
			kept = append(kept, Entry{id, Condition{Slowdown: base.GetSlowdown(id), Defects: base.Conditions.Find(id).Defects}})
		}
	}
	conditions := base.Conditions.Override(kept).Override(reports.Requests).normalize(network)
	for conditions.boundBytes(cluster.GetSize()) > maxConditionBytes {
		smallest := slices.MinFunc(conditions, func(a, b Entry) int {
			return cmp.Compare(int(a.Slowdown.Delay)+int(a.Slowdown.Serialization), int(b.Slowdown.Delay)+int(b.Slowdown.Serialization))
		})
		network = network.Max(smallest.Slowdown)
		conditions = slices.DeleteFunc(slices.Clone(conditions.normalize(network)), func(entry Entry) bool { return entry.ID == smallest.ID })
	}
	return network, conditions
}
