// Package budget divides a link's datagram budget among kinds of traffic.
package budget

// Class is a kind of traffic.
type Class uint8

const (
	// Current is the consensus and gossip of the slots that are not due yet.
	Current Class = iota
	// Old is consensus and gossip of earlier slots.
	Old
	// Probe is requests for clock readings and horizons.
	Probe
	// CatchUp is requests for history.
	CatchUp
	// Recovery is requests that decide abandoned slots.
	Recovery
	// Reply is answers to Probe, CatchUp and Recovery requests.
	Reply
	classCount
)

// capSixteenths is each class's largest share of the budget. The caps on
// requests also bound the replies, which arrive on the sender's ingress.
var capSixteenths = [classCount]int{Current: 16, Old: 10, Probe: 5, CatchUp: 1, Recovery: 4, Reply: 8}

// Governor admits or refuses each datagram of a slot.
type Governor struct {
	budget   int
	expected int
	total    int
	sent     [classCount]int
	received int
	// requestLimit bounds the datagrams of the classes from Probe to Recovery together.
	requestLimit int
	// nextTotal is the total with which the next slot starts.
	nextTotal int
	// refusedCount counts the datagrams that Admit has refused in all slots.
	refusedCount uint64
}

// NewGovernor returns a governor for budgetPerSlot datagrams.
func NewGovernor(budgetPerSlot int) Governor {
	return Governor{budget: budgetPerSlot, requestLimit: budgetPerSlot}
}

// SetBudget changes the budget from the next StartSlot on.
func (g *Governor) SetBudget(budgetPerSlot int) { g.budget = budgetPerSlot }

// StartSlot resets the counts, and holds expectedCurrent datagrams for the Current class.
func (g *Governor) StartSlot(expectedCurrent int) {
	*g = Governor{budget: g.budget, requestLimit: g.requestLimit, total: g.nextTotal, refusedCount: g.refusedCount, expected: min(expectedCurrent, g.budget-g.getReserve())}
}

func (g *Governor) countRequests() int {
	return g.sent[Probe] + g.sent[CatchUp] + g.sent[Recovery]
}

// AdaptRequestLimit precedes StartSlot. It halves the background requests after a slot in which
// the link was overloaded, and otherwise allows one more. The real link can carry far less than its budget.
func (g *Governor) AdaptRequestLimit(wasOverloaded bool) {
	if wasOverloaded {
		g.requestLimit = max(1, g.countRequests()/2)
	} else {
		g.requestLimit++
	}
}

// getReserve returns the part that consensus and gossip leave to the other classes.
func (g *Governor) getReserve() int { return g.budget / 16 }

// GetRemaining returns how many more datagrams class may send in this slot.
func (g *Governor) GetRemaining(class Class) int {
	free := g.budget - g.total
	if class != Current {
		free -= max(0, g.expected-g.sent[Current])
	}
	if class <= Old {
		free -= max(0, g.getReserve()-(g.total-g.sent[Current]-g.sent[Old]))
	}
	if class >= Probe && class < Reply {
		free = min(free, g.requestLimit-g.countRequests())
	}
	return max(0, min(free, g.budget*capSixteenths[class]/16-g.sent[class]))
}

// CountReceived counts one datagram on the ingress.
func (g *Governor) CountReceived() { g.received++ }

// GetIngressRemaining returns how many more datagrams the link delivers in this slot.
func (g *Governor) GetIngressRemaining() int { return max(0, g.budget-g.received) }

// Admit counts one datagram, or reports false if class has no budget left.
func (g *Governor) Admit(class Class) bool {
	if g.GetRemaining(class) == 0 {
		g.CountRefused()
		return false
	}
	g.sent[class]++
	g.total++
	return true
}

// GetBudget returns the datagrams per slot.
func (g *Governor) GetBudget() int { return g.budget }

// CountRefused counts a datagram that was dropped for lack of budget.
func (g *Governor) CountRefused() { g.refusedCount++ }

// ChargeNextSlot counts an admitted datagram again, because it leaves after the end of this slot.
func (g *Governor) ChargeNextSlot() { g.nextTotal++ }

// GetRefusedCount returns how many datagrams Admit has refused since the start.
func (g *Governor) GetRefusedCount() uint64 { return g.refusedCount }
