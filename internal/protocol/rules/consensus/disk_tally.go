package consensus

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// DiskTally counts the acceptors that have answered one read, by the states of their disks.
type DiskTally struct {
	counts  [model.DiskCopied + 1]int
	hasData bool
}

// AddAnswer counts one acceptor.
func (t *DiskTally) AddAnswer(disk model.DiskStatus) {
	t.counts[disk.State]++
	t.hasData = t.hasData || disk.HasData
}

// CountAnswers returns how many acceptors have answered.
func (t *DiskTally) CountAnswers() (answerCount int) {
	for _, count := range t.counts {
		answerCount += count
	}
	return answerCount
}

// HasCurrentMajority reports whether the current disks alone are a majority.
func (t *DiskTally) HasCurrentMajority(q Quorums) bool {
	return t.counts[model.DiskCurrent] >= q.Majority
}

// HasLostMajority reports whether the cluster has data, and a majority has no vote log.
func (t *DiskTally) HasLostMajority(q Quorums) bool {
	return t.hasData && t.counts[model.DiskUnused]+t.counts[model.DiskEmpty]+t.counts[model.DiskLost] >= q.Majority
}

// HasPromiseQuorum reports whether promises of the same acceptors would let a coordinator choose a predecessor.
func (t *DiskTally) HasPromiseQuorum(q Quorums) bool {
	unconfirmedCount := t.counts[model.DiskUnconfirmed]
	return t.counts[model.DiskCurrent]+unconfirmedCount >= q.Majority+min(unconfirmedCount, q.GetOldDiskLimit())
}

// CoversEveryMajority reports whether the answers show all that any majority has stored.
//
// A copied disk, or one without a vote log, counts for nothing. Each unconfirmed one raises the quorum, up to the old disks that the slack covers
// besides those, and at least by one. Once all acceptors have answered, no wait can reveal more, so a majority with the copied ones suffices.
func (t *DiskTally) CoversEveryMajority(q Quorums) bool {
	answerCount, logCount := t.CountAnswers(), t.counts[model.DiskCurrent]+t.counts[model.DiskUnconfirmed]
	if answerCount == q.CommitteeSize {
		return logCount+t.counts[model.DiskCopied] >= q.Majority
	}
	return logCount >= q.Majority+min(t.counts[model.DiskUnconfirmed], max(q.GetSlack()-(answerCount-logCount), 1))
}

// HasCopies reports whether any acceptor has answered with a copied disk.
func (t *DiskTally) HasCopies() bool { return t.counts[model.DiskCopied] > 0 }

// NeedsCopies reports whether the answers are no majority without the copied disks.
func (t *DiskTally) NeedsCopies(q Quorums) bool {
	return t.HasCopies() && t.counts[model.DiskCurrent]+t.counts[model.DiskUnconfirmed] < q.Majority
}

// ShowsFirstStart reports whether all but MaxFaults acceptors have evidence, a token or a vote log, that they have never voted.
func (t *DiskTally) ShowsFirstStart(q Quorums) bool {
	return !t.hasData && t.counts[model.DiskUnused]+t.counts[model.DiskCurrent]+t.counts[model.DiskUnconfirmed] >= q.GetHorizonQuorum()
}
