package node

import (
	"context"
	"errors"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/replacement"
)

// queueReplacement drops request while an earlier one is in progress. The engine asks again in its next turn.
func (n *Node) queueReplacement(request *model.ReplacementRequest) {
	select {
	case n.replacementRequests <- request:
	default:
	}
}

// runReplacements makes the automatic changes of the committee, as an operator would. It returns when ctx ends.
func (n *Node) runReplacements(ctx context.Context) {
	var lastProblem string
	for {
		select {
		case <-ctx.Done():
			return
		case request := <-n.replacementRequests:
			err := n.replaceAcceptors(ctx, request)
			if err == nil || errors.Is(err, model.ErrCommandSuperseded) || ctx.Err() != nil {
				lastProblem = ""
			} else if err.Error() != lastProblem {
				lastProblem = err.Error()
				n.logger.Warn("cannot replace acceptors", "dead", request.Dead, "error", err)
			}
		}
	}
}

func (n *Node) replaceAcceptors(ctx context.Context, request *model.ReplacementRequest) error {
	change := replacement.BuildChange(request)
	if change == nil {
		return errors.New("no running site can be a substitute: each is an acceptor already, has too slow a link, " +
			"or is in a zone that has enough acceptors")
	}
	// A refusal recurs in every turn, and would fill the audit log.
	if err := n.CheckConfiguration(ctx, change); err != nil {
		return err
	}
	return n.ApplyConfiguration(ctx, change, model.Source{Name: replacement.Author})
}
