package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/cli"
	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/inputfile"
	"github.com/mistral-grid/gridpact/internal/plan"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// maxUndecidedSlots is for how long a command waits at a controller that learns no decisions.
const maxUndecidedSlots = 40

type applyOptions struct {
	isDryRun, isFeederTable         bool
	dropsInhibits                   bool
	baseEpoch                       uint32
	inventory                       config.InventoryOptions
	sheddableKilowatts, proposalCap uint32
}

// configurationEdit produces the configuration that the operator requests.
type configurationEdit struct {
	// name begins error messages, and source is recorded with the epoch.
	name, source string
	build        func(current *config.Config) (edited *config.Config, warnings []string, err error)
}

// applyReport is the JSON output of config apply.
type applyReport struct {
	client.ConfigurationResult
	Before plan.Schedule `json:"before"`
	After  plan.Schedule `json:"after"`

	removesAcceptor bool
}

func newConfigApplyCommand() *cobra.Command {
	var options applyOptions
	command := &cobra.Command{
		Use: "apply FILE", Short: "Move the running cluster to an edited cluster file or a new inventory", Args: cobra.ExactArgs(1),
		Long: "Move the running cluster to an edited cluster file or a new inventory, through any one controller. A site that FILE omits is removed. " +
			"The command shows the difference and its effect, and succeeds once the change is in force. If it removes an acceptor, it also waits while recovery needs that. Needs the role admin.",
	}
	flags := command.Flags()
	flags.BoolVar(&options.isDryRun, "dry-run", false, "check and show the change without making it")
	flags.Uint32Var(&options.baseEpoch, "base-epoch", 0, "newest epoch whose changes FILE may undo (default: the one from which it stems)")
	flags.BoolVar(&options.isFeederTable, "feeders", false, "FILE is a feeder table")
	flags.BoolVar(&options.dropsInhibits, "drop-inhibits", false,
		"let the change remove feeders that are inhibited, or can be")
	addInventoryFormatFlags(command, &options.inventory.Format)
	flags.IntVar(&options.inventory.DefaultPort, "base-port", 0, "inventory: port of a new site without one (default: that of the first controller)")
	flags.Uint32Var(&options.sheddableKilowatts, "sheddable-kw", 0, "inventory: sheddable load of a new site without one")
	flags.Uint32Var(&options.proposalCap, "proposal-cap-kw", 0, "inventory: proposal cap of a new site without one")
	for _, name := range []string{"base-port", "sheddable-kw", "proposal-cap-kw"} {
		command.MarkFlagsMutuallyExclusive("feeders", name)
	}
	return configureClientCommand(command, func(controller *client.Client, printsJSON bool) error {
		path := command.Flags().Arg(0)
		return options.applyEdit(command, controller, printsJSON, configurationEdit{
			name: path, source: describeSource(path),
			build: func(current *config.Config) (*config.Config, []string, error) {
				return options.loadEditedFile(command, controller, path, current)
			},
		})
	})
}

func isClusterFile(path string) bool {
	switch strings.ToLower(filepath.Ext(path)) {
	case ".yaml", ".yml":
		return true
	case ".csv", ".tsv":
		return false
	}
	// The loader reports a file that cannot be read.
	content, _ := inputfile.Read(path, config.MaxClusterFileBytes)
	return bytes.Contains(content, []byte("cluster_id"))
}

// loadFile reads a cluster file, or an inventory or feeder table that takes its other values from current.
func (o *applyOptions) loadFile(command *cobra.Command, history []config.Change, path string, current *config.Config) (edited *config.Config, warnings []string, err error) {
	if o.isFeederTable {
		return config.LoadFeeders(path, current, o.inventory.Format, history...)
	}
	if !isClusterFile(path) {
		cli.SetIfGiven(command, "sheddable-kw", &o.inventory.SheddableKilowatts, &o.sheddableKilowatts)
		cli.SetIfGiven(command, "proposal-cap-kw", &o.inventory.ProposalCap, &o.proposalCap)
		return config.LoadUpdatedInventory(path, current, o.inventory)
	}
	for _, name := range []string{"encoding", "decimal-mark", "strict-csv", "ignore-column", "base-port", "sheddable-kw", "proposal-cap-kw"} {
		if command.Flags().Changed(name) {
			return nil, nil, fmt.Errorf("--%s is for an inventory, but %s is a cluster file", name, path)
		}
	}
	edited, err = config.LoadEdited(path)
	return edited, nil, err
}

// listNewWarnings returns the warnings of init that apply to next, and did not apply to current.
func listNewWarnings(current, next *config.Config) []string {
	known := append(current.ListZoneWarnings(), current.ListAddressWarnings()...)
	warnings := append(next.ListZoneWarnings(), next.ListAddressWarnings()...)
	if len(warnings) <= len(known) {
		return nil
	}
	return slices.DeleteFunc(warnings, func(warning string) bool { return slices.Contains(known, warning) })
}

// fetchConfiguration returns the configuration in force at controller.
func fetchConfiguration(ctx context.Context, controller *client.Client) (*config.Config, error) {
	shown, err := controller.GetConfiguration(ctx, 0)
	if err != nil {
		return nil, err
	}
	current, err := config.ParseEdited([]byte(shown.ClusterFile))
	if err != nil {
		return nil, fmt.Errorf("read the configuration in force: %w", err)
	}
	return current, nil
}

// listUnlisted returns the members that the roster of controller does not list.
func listUnlisted(ctx context.Context, controller *client.Client) (ids []model.NodeID, err error) {
	status, err := controller.GetStatus(ctx)
	for _, id := range status.Unlisted {
		ids = append(ids, model.NodeID(id))
	}
	return ids, err
}

// loadEditedFile is loadFile with the history that a feeder table needs.
func (o *applyOptions) loadEditedFile(command *cobra.Command, controller *client.Client, path string, current *config.Config) (*config.Config, []string, error) {
	var history []config.Change
	if o.isFeederTable {
		epochs, err := controller.ListEpochs(command.Context(), 1)
		if err != nil {
			return nil, nil, fmt.Errorf("cannot list the earlier points of the feeders: %w", err)
		}
		for _, epoch := range epochs {
			if history = append(history, epoch.Changes...); epoch.Changes == nil && epoch.EditedEpoch != 1 {
				history = append(history, config.UnknownChanges)
			}
		}
	}
	edited, warnings, err := o.loadFile(command, history, path, current)
	if err != nil {
		return nil, nil, newUsageError(err)
	}
	return edited, warnings, nil
}

// checkEdit returns the request for edit, and the report of its dry run.
func (o *applyOptions) checkEdit(command *cobra.Command, controller *client.Client, edit configurationEdit) (request client.ConfigurationRequest, report applyReport, err error) {
	ctx := command.Context()
	current, err := fetchConfiguration(ctx, controller)
	if err != nil {
		return request, report, err
	}
	edited, warnings, err := edit.build(current)
	if err != nil {
		return request, report, err
	}
	unlisted, err := listUnlisted(ctx, controller)
	if err != nil {
		return request, report, err
	}
	next, err := config.BuildSuccessor(current, edited, unlisted...)
	if err != nil {
		return request, report, newUsageError(fmt.Errorf("%s: %w", edit.name, err))
	}
	request.Source, request.IsDryRun, request.DropsInhibits = edit.source, true, o.dropsInhibits
	baseEpoch := max(edited.Epoch, 1)
	cli.SetIfGiven(command, "base-epoch", &baseEpoch, max(o.baseEpoch, 1))
	changes := config.DiffEdits(current, next)
	if edited.OpenCommittee != nil {
		changes = slices.DeleteFunc(changes, func(change config.Change) bool { return change.Key == config.CommitteeKey })
		if len(edited.OpenCommittee.StatedMembers) > 0 {
			warnings = append(warnings, edited.OpenCommittee.Problem+": keeping as many of the acceptors in force as possible")
		}
	}
	if err := checkBaseEpoch(ctx, controller, int64(baseEpoch), int64(max(current.Epoch, 1)), request.Source, changes); err != nil {
		return request, report, fmt.Errorf("%s %w", edit.name, err)
	}
	content, err := config.FormatSuccessor(next)
	if err != nil {
		return request, report, newUsageError(err)
	}
	request.ClusterFile = string(content)
	if report.ConfigurationResult, err = controller.ApplyConfiguration(ctx, request); err != nil {
		return request, report, err
	}
	report.removesAcceptor = slices.ContainsFunc(current.Cluster.Committee, func(id model.NodeID) bool { return !next.Cluster.IsMember(id) })
	report.Before, report.After = plan.GetSchedule(&current.Cluster), plan.GetSchedule(&next.Cluster)
	report.Warnings = append(report.Warnings, slices.Concat(report.After.ListRegressions(report.Before), warnings, listNewWarnings(current, next))...)
	return request, report, nil
}

func (o *applyOptions) applyEdit(command *cobra.Command, controller *client.Client, printsJSON bool, edit configurationEdit) error {
	request, report, err := o.checkEdit(command, controller, edit)
	if err != nil {
		return err
	}
	if !printsJSON {
		if len(report.Changes) > 0 {
			_, err = fmt.Fprintf(command.OutOrStdout(), "Changes to epoch %d:\n%s\nEffect:\n%s", report.Number, strings.Join(formatChanges(report.Changes), "\n"), report.After.FormatChange(report.Before))
		}
		printWarnings(command, report.Warnings)
	}
	switch {
	case err != nil:
		return err
	case len(report.Changes) == 0:
		return printReply(command, printsJSON, report, fmt.Sprintf("No change: this is epoch %d, which is in force.", report.Number))
	case o.isDryRun:
		return printReply(command, printsJSON, report, "Dry run: the cluster would accept this change. Nothing was changed.")
	}
	request.IsDryRun = false
	result, err := controller.ApplyConfiguration(command.Context(), request)
	if reply, isReply := errors.AsType[*client.Error](err); isReply && reply.StatusCode == http.StatusGatewayTimeout {
		command.PrintErrln("The change is not in force yet. Waiting for its outcome; a large one takes long on slow links.")
		if epoch, isInForce := waitForEpoch(command.Context(), controller, report.Epoch); isInForce {
			result.Epoch, result.IsApplied, err = epoch, true, nil
		}
	}
	if errors.Is(err, client.ErrOutcomeUnknown) {
		return fmt.Errorf("%w; run it again, at any controller, to find out", err)
	} else if err != nil {
		return err
	}
	report.Epoch, report.IsApplied = result.Epoch, result.IsApplied
	err = printReply(command, printsJSON, report, fmt.Sprintf("Epoch %d is in force since slot %d (%s).", result.Number, result.StartSlot, formatOptionalTime(result.StartTime)))
	if err == nil && report.removesAcceptor {
		command.PrintErrln("Waiting until the removed acceptors have helped to close their open slots.")
		if err := waitForEndOfChange(command.Context(), controller); err != nil {
			printWarnings(command, []string{fmt.Sprintf("the removed acceptors can still be needed: %v", err)})
		}
	}
	return err
}

// waitForEpoch waits while controller has a change in progress. It returns the next epoch after that of dryRun that an
// operator has made, if that has the same changes.
func waitForEpoch(ctx context.Context, controller *client.Client, dryRun client.Epoch) (epoch client.Epoch, isInForce bool) {
	for {
		status, err := controller.GetStatus(ctx)
		switch {
		case err != nil:
			return epoch, false
		case status.Epoch > dryRun.Number:
			next, err := controller.GetConfiguration(ctx, dryRun.Number+1)
			if err != nil || next.EditedEpoch == 0 {
				return next.Epoch, err == nil && slices.Equal(next.Changes, dryRun.Changes)
			}
			dryRun.Number++
		case status.Configuration.Stage == model.StageStable.GetName() || status.Slot-status.NewestDecidedSlot > maxUndecidedSlots ||
			!timeutil.SleepUnlessDone(ctx, model.SlotDuration):
			return epoch, false
		}
	}
}

// waitForEndOfChange waits until controller has left the stage "starting", for as long as it learns decisions.
func waitForEndOfChange(ctx context.Context, controller *client.Client) error {
	for {
		status, err := controller.GetStatus(ctx)
		switch {
		case err != nil:
			return err
		case status.Configuration.IsRemoved || status.Slot-status.NewestDecidedSlot > maxUndecidedSlots:
			return errors.New("this controller learns no decisions; ask another one for its status")
		case status.Configuration.Stage != model.StageStarting.GetName():
			return nil
		case !timeutil.SleepUnlessDone(ctx, model.SlotDuration):
			return ctx.Err()
		}
	}
}
