package main

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/dashboard"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// orderFlags holds the flags of `gridpact order`.
type orderFlags struct {
	groupLists       []string
	from, until      string
	duration         time.Duration
	slotCount        int64
	isForced, isTest bool
}

func newOrderCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "order AMOUNT",
		Short: "Order load to be shed in the whole cluster, or in groups",
		Long: "Order load to be shed, until a release or for a duration. AMOUNT is kW, or such as 40MW, 10% or all. " +
			"Without --group, it replaces the grid-wide order. With --group, each group gets the amount, " +
			"and the orders of groups add to the grid-wide one. " +
			"An order for now succeeds once the controller has applied it. Needs the role admin.",
		Example: "  gridpact order 60000 --for 10m\n  gridpact order 40MW --group North\n" +
			"  gridpact order all --group A,B --from 16:00 --for 3h",
		Args: cobra.ExactArgs(1),
	}
	var flags orderFlags
	set := command.Flags()
	set.StringArrayVar(&flags.groupLists, "group", nil, "order each of the groups `A,B` (default: the whole cluster)")
	set.StringVar(&flags.from, "from", "", "start of an order for groups: a local `TIME` such as 16:00 (today) or "+
		"2027-01-06T16:00, or with an offset, 2027-01-06T16:00+01:00 (default: now)")
	set.StringVar(&flags.until, "until", "",
		"end of an order for groups; a `TIME` without a date is on the day of the start")
	set.DurationVar(&flags.duration, "for", 0, "duration of the order, such as 90s or 3h (default: until a release)")
	set.Int64Var(&flags.slotCount, "slot-count", 0, "the same as a number of 250 ms slots")
	set.BoolVar(&flags.isForced, "force", false, "order a group although at least half of its sites are absent")
	set.BoolVar(&flags.isTest, "test", false,
		"shed nothing, and report which sites the order reaches; fails unless all would act")
	command.MarkFlagsMutuallyExclusive("test", "slot-count", "for", "until")
	command.MarkFlagsMutuallyExclusive("test", "from")
	return configureClientCommand(command, func(controller *client.Client, printsJSON bool) error {
		names, namesError := parseGroupNames(flags.groupLists)
		order, orderError := flags.parseOrder(command, len(names) > 0)
		switch err := cmp.Or(namesError, orderError); {
		case err != nil:
			return newUsageError(err)
		case len(names) == 0:
			return orderGrid(command, controller, order, flags.isTest, printsJSON)
		case flags.isTest:
			return runGroupTestOrder(command, controller, names, order.Amount, printsJSON)
		default:
			return orderGroups(command, controller, names, order, printsJSON)
		}
	})
}

func (f *orderFlags) parseOrder(command *cobra.Command, hasGroups bool) (order client.GroupRequest, err error) {
	isSet := command.Flags().Changed
	switch {
	case !hasGroups && (isSet("from") || isSet("until") || f.isForced):
		return order, errors.New("--from, --until and --force need --group; to schedule the whole cluster, declare " +
			"a group with all sites")
	case isSet("slot-count") && f.slotCount == 0:
		return order, errors.New("--slot-count=0, expected at least 1; omit it for an order that stands until a " +
			"release")
	case isSet("for") && f.duration < model.SlotDuration:
		return order, fmt.Errorf("--for=%v, expected at least %v; omit it for an order that stands until a release",
			f.duration, model.SlotDuration)
	}
	order.IsForced, order.SlotCount = f.isForced, f.slotCount
	if isSet("for") {
		order.SlotCount = int64((f.duration-1)/model.SlotDuration) + 1
	}
	order.Amount, err = parseAmount("AMOUNT", command.Flags().Arg(0))
	if err == nil && isSet("from") && f.from != "now" {
		order.From, err = parseScheduleTime("--from", f.from, time.Now())
	}
	if err == nil && isSet("until") {
		order.Until, err = parseScheduleTime("--until", f.until, cmp.Or(order.From, time.Now()).Local())
	}
	return order, err
}

func orderGrid(
	command *cobra.Command, controller *client.Client, order client.GroupRequest, isTest, printsJSON bool,
) error {
	kilowatts, err := convertGridAmount(command, controller, order.Amount)
	if err != nil {
		return err
	}
	if isTest {
		return runTestOrder(command, controller, kilowatts, printsJSON)
	}
	result, err := controller.OrderSetpoint(command.Context(), kilowatts, order.SlotCount)
	if err != nil {
		return err
	}
	duration := "until a release"
	if command.Flags().Changed("for") {
		duration = fmt.Sprint("for ", time.Duration(order.SlotCount)*model.SlotDuration)
	} else if order.SlotCount != 0 {
		duration = fmt.Sprintf("for %d slots", order.SlotCount)
	}
	text := fmt.Sprintf("Ordered %d kW in slot %d, %s.", kilowatts, result.Slot, duration)
	return printCommandResult(command, printsJSON, result, text+describeRemainingGroups(result.Groups))
}

// convertGridAmount reads the cluster's load for an amount that refers to it.
func convertGridAmount(
	command *cobra.Command, controller *client.Client, amount client.Amount,
) (kilowatts int64, err error) {
	if amount.Kilowatts != nil {
		return *amount.Kilowatts, nil
	}
	list, err := controller.ListGroups(command.Context())
	switch {
	case err != nil:
		return 0, fmt.Errorf("the command was not sent: %w", err)
	case list.LoadKilowatts == 0:
		return 0, newUsageError(fmt.Errorf("AMOUNT=%v, expected kW or MW, because the cluster declares no sheddable "+
			"load", amount))
	case amount.IsAll:
		return list.LoadKilowatts, nil
	}
	fraction := model.Amount{Unit: model.UnitBasisPoints,
		Value: uint32(math.Round(*amount.Percent * model.BasisPointsPerPercent))}
	return int64(fraction.ConvertToKilowatts(uint32(min(list.LoadKilowatts, model.MaxKilowatts)))), nil
}

func orderGroups(
	command *cobra.Command, controller *client.Client, names []string, order client.GroupRequest, printsJSON bool,
) error {
	result, err := controller.OrderGroups(command.Context(), names, order)
	if err != nil {
		return err
	}
	verb, duration := "Ordered", time.Duration(order.SlotCount)*model.SlotDuration
	var from, until *time.Time
	if !order.From.IsZero() {
		verb, from = "Scheduled", &order.From
	}
	if !order.Until.IsZero() {
		until = &order.Until
	} else if from != nil && duration > 0 {
		until = new(from.Add(duration))
	}
	period := dashboard.DescribePeriod(from, until, time.Local)
	if from == nil && duration > 0 {
		period = fmt.Sprint("for ", duration)
	}
	text := fmt.Sprintf("%s %v for %s in slot %d, %s.", verb, order.Amount, describeGroupNames(names), result.Slot,
		period)
	return printCommandResult(command, printsJSON, result, text)
}
