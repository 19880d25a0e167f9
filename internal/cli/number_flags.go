package cli

import (
	"slices"
	"strconv"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/mistral-grid/gridpact/internal/numeral"
)

// integerValue reads a flag as a file would be read: 0100 is decimal, and 1,000 is a thousand.
type integerValue struct{ pflag.Value }

func (v integerValue) Set(text string) error {
	value, err := numeral.ParseInt(text, numeral.MarkPoint)
	if err != nil {
		return err
	}
	return v.Value.Set(strconv.FormatInt(value, 10))
}

// floatValue is integerValue for any number.
type floatValue struct{ pflag.Value }

func (v floatValue) Set(text string) error {
	literal, err := numeral.Normalize(text, numeral.MarkPoint)
	if err != nil {
		return err
	}
	return v.Value.Set(literal)
}

// wrapNumberFlags applies integerValue and floatValue to the flags of command and its descendants.
func wrapNumberFlags(command *cobra.Command) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		if kind := flag.Value.Type(); kind == "float64" {
			flag.Value = floatValue{flag.Value}
		} else if slices.Contains([]string{"int", "int32", "int64", "uint", "uint8", "uint16", "uint32"}, kind) {
			flag.Value = integerValue{flag.Value}
		}
	})
	for _, child := range command.Commands() {
		wrapNumberFlags(child)
	}
}
