package dnp3

import (
	"context"
	"fmt"
	"time"

	"github.com/mistral-grid/gridpact/internal/fieldbus"
)

const (
	// keepAliveInterval is the idle time before a request for the link status.
	keepAliveInterval = 20 * time.Second
	// gatewayKeepAliveInterval applies to a master that awaits feeders' commands. Its answers stand for polls, and
	// after 10 s without one a site takes its gateway for failed.
	gatewayKeepAliveInterval = 2 * time.Second
	keepAliveTimeout         = 15 * time.Second
)

// recordIdleReads counts as a read of the feeders' commands if blocks has them, and none has changed.
func (s *session) recordIdleReads(ctx context.Context, blocks fieldbus.BlockSet) {
	const commands = fieldbus.BlockFeederCommands
	if blocks.HasBlock(commands) && len(s.cursor.ReadEvents(1<<commands, 1).Events) == 0 {
		s.commands.RecordIdleReads(ctx)
	}
}

func (s *session) getKeepAliveInterval() time.Duration {
	if s.association.unsolicitedBlocks.HasBlock(fieldbus.BlockFeederCommands) && s.controller.GetFeederBackend() != nil {
		return gatewayKeepAliveInterval
	}
	return keepAliveInterval
}

// checkIdleDuration ends the connection of a hung master that has enabled unsolicited responses.
// Its host would acknowledge their retries for ever, and the commands in them would count as read.
func (s *session) checkIdleDuration(idleDuration time.Duration) {
	if s.association.unsolicitedBlocks != 0 && idleDuration > s.getKeepAliveInterval()+keepAliveTimeout {
		s.recordFailure(fmt.Errorf("no answer to a request for the link status within %v", keepAliveTimeout))
		s.station.LogDisconnection(s.master, s.err)
	}
}
