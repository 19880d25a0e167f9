package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/dashboard"
)

func newWatchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "watch",
		Short: "Print a controller's events as they happen",
		Long:  "Print a controller's events as they happen, one per line. After a connection failure it reconnects and resumes.",
		Args:  cobra.NoArgs,
	}
	var options client.WatchOptions
	command.Flags().StringVar(&options.LastEventID, "after", "", "resume after this event_id")
	command.Flags().BoolVar(&options.Replay, "replay", false, "start with the oldest buffered event")
	maxCount := command.Flags().Uint("count", 0, "exit after this many events (default: no limit)")
	eventTypes := command.Flags().StringSlice("type", nil, "print only these event types, and gaps (default: all but output)")
	return configureClientCommand(command, func(controller *client.Client, printsJSON bool) error {
		for _, eventType := range *eventTypes {
			if !slices.Contains(client.ListEventTypes(), client.EventType(eventType)) {
				return newUsageError(fmt.Errorf("--type=%q, expected one of %v", eventType, client.ListEventTypes()))
			}
		}
		options.IncludeOutput = slices.Contains(*eventTypes, string(client.EventOutput))
		reportReconnections(command, &options)
		var printedCount uint
		err := controller.WatchEvents(command.Context(), options, func(event client.Event) error {
			if len(*eventTypes) > 0 && event.Type != client.EventGap && !slices.Contains(*eventTypes, string(event.Type)) {
				return nil
			}
			err := printReply(command, printsJSON, event, formatEvent(event))
			if printedCount++; err == nil && printedCount == *maxCount {
				return context.Canceled
			}
			return err
		})
		if errors.Is(err, context.Canceled) {
			return nil
		}
		return err
	})
}

// reportReconnections prints each outage once. A failure of the first connection ends the watch.
func reportReconnections(command *cobra.Command, options *client.WatchOptions) {
	var hasConnected, isConnected bool
	options.OnConnect = func() {
		if hasConnected {
			command.PrintErrln("gridpact: reconnected")
		}
		hasConnected, isConnected = true, true
	}
	options.OnDisconnect = func(cause error) error {
		if !hasConnected {
			return cause
		}
		if isConnected {
			command.PrintErrf("gridpact: %v; reconnecting\n", cause)
		}
		isConnected = false
		return nil
	}
}

func formatEvent(event client.Event) string {
	text := fmt.Sprintf("%s %-7s", event.Time.Format(millisecondTimeLayout), event.Type)
	if event.Slot != 0 {
		text += fmt.Sprintf(" slot=%d latency_ms=%.1f", event.Slot, event.LatencyMilliseconds)
	}
	for _, field := range [][2]string{
		{" setpoint_kw=", formatOptionalValue(event.SetpointKilowatts)},
		{" total_kw=", formatOptionalValue(event.TotalKilowatts)},
		{" intended_kw=", formatOptionalValue(event.IntendedKilowatts)},
		{" armed=", formatOptionalValue(event.Armed)},
		{" proposer=", formatOptionalValue(event.Proposer)},
		{" missing=", formatOptionalValue(event.MissingCount)},
		{" round=", formatOptionalValue(event.Round)},
		{" ", event.Reason},
	} {
		if field[1] != "" {
			text += field[0] + field[1]
		}
	}
	if len(event.Levels) > 0 {
		text += fmt.Sprintf(" levels=%q", dashboard.DescribeLevels(event.Levels, formatKilowatts))
	}
	if event.Output != nil {
		text += " " + formatOutput(*event.Output)
	}
	if event.Type == client.EventKnown {
		text += fmt.Sprintf(" depth=%d excluded=%v", event.Depth, event.Excluded)
	}
	return escapeForTerminal(text)
}
