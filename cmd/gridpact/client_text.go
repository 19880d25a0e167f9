package main

import (
	"encoding/json"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/client"
)

const millisecondTimeLayout = "2006-01-02T15:04:05.000Z07:00"

// convertibleCellPattern matches where a spreadsheet would see a formula, a number or a numeric date.
// Cells also begin after a semicolon, which is the separator in many locales.
var convertibleCellPattern = regexp.MustCompile(`(^|;)([ "]*[=+\-@]|[\d .,:/eE%+\-]*\d[ %]*$)`)

// escapeForTerminal replaces control and other unprintable characters with Go escapes.
func escapeForTerminal(text string) string {
	var escaped strings.Builder
	for _, character := range text {
		if strconv.IsGraphic(character) {
			escaped.WriteRune(character)
		} else {
			escaped.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		}
	}
	return escaped.String()
}

// escapeForSpreadsheet also inserts an apostrophe where a spreadsheet would not keep text as text.
func escapeForSpreadsheet(text string) string {
	return convertibleCellPattern.ReplaceAllString(escapeForTerminal(text), "$1'$2")
}

func formatControllerLabel(id int, name string) string {
	if name == "" {
		return strconv.Itoa(id)
	}
	return fmt.Sprintf("%d (%s)", id, escapeForTerminal(name))
}

func formatSite(site client.Site) string { return formatControllerLabel(site.ID, site.Name) }

func formatIDList(ids []int) string { return strings.Trim(fmt.Sprint(ids), "[]") }

// formatOptionalValue returns "" for nil.
func formatOptionalValue[Value any](value *Value) string {
	if value == nil {
		return ""
	}
	return fmt.Sprint(*value)
}

// formatOptionalTime returns "" for nil.
func formatOptionalTime(instant *time.Time) string {
	if instant == nil {
		return ""
	}
	return instant.Format(millisecondTimeLayout)
}

// printReply prints reply as one line of JSON, or else text as it is.
func printReply(command *cobra.Command, printsJSON bool, reply any, text string) error {
	if printsJSON {
		return json.NewEncoder(command.OutOrStdout()).Encode(reply)
	}
	_, err := fmt.Fprintln(command.OutOrStdout(), text)
	return err
}
