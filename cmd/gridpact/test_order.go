package main

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/fleetview"
)

func runTestOrder(command *cobra.Command, controller *client.Client, kilowatts int64, printsJSON bool) error {
	result, err := controller.RunTestOrder(command.Context(), kilowatts)
	if err != nil {
		return err
	}
	lines := []string{formatTestSummary(formatKilowatts(kilowatts), &result)}
	if result.FeederCount != nil && result.EstimatedKilowatts != nil {
		lines = append(lines, fmt.Sprintf("From 0 kW, the order would select about %d kW. Feeders: %d.",
			*result.EstimatedKilowatts, *result.FeederCount))
	}
	return printTestResult(command, printsJSON, result, lines)
}

func runGroupTestOrder(
	command *cobra.Command, controller *client.Client, names []string, amount client.Amount, printsJSON bool,
) error {
	result, err := controller.RunGroupTestOrder(command.Context(), names, amount)
	if err != nil {
		return err
	}
	var rows []string
	for _, share := range result.Shares {
		rows = append(rows, joinCells(formatSite(share.Site), fmt.Sprint(share.ShareKilowatts),
			fmt.Sprint(share.RiseKilowatts)))
	}
	summary := formatTestSummary(fmt.Sprintf("%v for %s", amount, describeGroupNames(names)), &result)
	return printTestResult(command, printsJSON, result, []string{
		formatTable("Shares after the order", "SITE\tSHARE_KW\tRISE_KW", rows) + summary,
		fmt.Sprintf("The sites that would follow would shed %s kW more than now.",
			formatOptionalValue(result.EstimatedKilowatts)),
	})
}

func formatTestSummary(subject string, result *client.TestOrderResult) string {
	return fmt.Sprintf("Test order of %s in slot %d: %d of %d sites answered. Nothing was shed.",
		subject, result.Slot, result.AnsweredCount, result.SiteCount)
}

// printTestResult prints lines and the sites that would not follow, and returns an error if there are any.
func printTestResult(command *cobra.Command, printsJSON bool, result client.TestOrderResult, lines []string) error {
	for _, site := range result.Unanswered {
		lines = append(lines, "No answer: controller "+formatSite(site))
	}
	for _, site := range result.Fenced {
		lines = append(lines, "Wrong clock: controller "+formatSite(site))
	}
	for _, site := range result.Inoperable {
		lines = append(lines, fmt.Sprintf("No commands: controller %s: %s", formatSite(site.Site),
			fleetview.DescribeInoperableReason(site.Reason)))
	}
	if count := result.InoperableCount; count != nil && *count > len(result.Inoperable) {
		lines = append(lines, fmt.Sprintf("No commands: %d further sites", *count-len(result.Inoperable)))
	}
	return cmp.Or(printReply(command, printsJSON, result, strings.Join(lines, "\n")), checkTestOrder(&result))
}

// checkTestOrder returns an error unless result shows that every site would follow an order.
func checkTestOrder(result *client.TestOrderResult) error {
	switch failedCount := len(result.Unanswered) + len(result.Fenced); {
	case failedCount > 0:
		return fmt.Errorf("%d of %d sites would not follow an order", failedCount, result.SiteCount)
	case result.FeederCount == nil:
	case result.InoperableCount == nil:
		return errors.New("the sites' feeder reports are incomplete, so the test has not checked their commands; " +
			"repeat it")
	case *result.InoperableCount > 0:
		return fmt.Errorf("%d of %d sites would move no breaker", *result.InoperableCount, result.SiteCount)
	}
	return nil
}
