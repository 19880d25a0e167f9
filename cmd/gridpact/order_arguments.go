package main

import (
	"errors"
	"fmt"
	"math/big"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

var (
	amountPattern = regexp.MustCompile(`(?i)^(\d{1,12})(?:[.,](\d{1,12}))?[\s\p{Zs}]*(kW|MW|GW|%)$`)
	// ambiguousPattern matches a number whose separator is a decimal mark in one locale, and groups thousands in
	// another.
	ambiguousPattern = regexp.MustCompile(`^[1-9]\d{0,2}[.,]\d{3}\D`)
	// unitFactors converts to kW, or to basis points.
	unitFactors = map[string]int64{"kw": 1, "mw": 1e3, "gw": 1e6, "%": model.BasisPointsPerPercent}
)

// parseAmount reads an integer of kW, a number with a unit, or "all". name is that of the argument or flag.
func parseAmount(name, text string) (client.Amount, error) {
	if kilowatts, err := strconv.ParseInt(text, 10, 64); err == nil {
		return client.Amount{Kilowatts: &kilowatts}, nil
	}
	parts := amountPattern.FindStringSubmatch(text)
	switch {
	case strings.EqualFold(text, "all"):
		return client.Amount{IsAll: true}, nil
	case parts == nil:
		return client.Amount{}, fmt.Errorf("%s=%.40q, expected an integer of kW without separators, or such as "+
			"40MW, 10%% or all", name, text)
	case ambiguousPattern.MatchString(text):
		return client.Amount{}, fmt.Errorf("%s=%q is ambiguous, because its separator can be a decimal mark or "+
			"group thousands; state it in kW without a separator", name, text)
	}
	unit := strings.ToLower(parts[3])
	number, _ := new(big.Rat).SetString(parts[1] + "." + parts[2] + "0")
	number.Mul(number, big.NewRat(unitFactors[unit], 1))
	switch value := number.Num().Int64(); {
	case unit == "%" && (!number.IsInt() || value > 100*model.BasisPointsPerPercent):
		return client.Amount{}, fmt.Errorf("%s=%q, expected at most 100%%, with at most 2 decimals", name, text)
	case unit == "%":
		return client.Amount{Percent: new(float64(value) / model.BasisPointsPerPercent)}, nil
	case !number.IsInt():
		return client.Amount{}, fmt.Errorf("%s=%q, expected a whole number of kW", name, text)
	default:
		return client.Amount{Kilowatts: &value}, nil
	}
}

// parseGroupNames takes the values of --group. It returns no name for the whole cluster.
func parseGroupNames(lists []string) (names []string, err error) {
	if len(lists) == 1 && strings.EqualFold(lists[0], model.GridGroupName) {
		return nil, nil
	}
	for _, list := range lists {
		for name := range strings.SplitSeq(list, ",") {
			// An unset variable in a script must not turn the command into one for the whole cluster.
			name = strings.TrimSpace(name)
			if err := model.ValidateGroupName(name); err != nil {
				return nil, fmt.Errorf("--group: %w", err)
			}
			names = append(names, name)
		}
	}
	return names, nil
}

// parseScheduleTime reads a time with or without a date and an offset. It takes a missing date and time zone from
// reference. It refuses a local time that a change of the clocks skips or repeats.
func parseScheduleTime(flagName, text string, reference time.Time) (time.Time, error) {
	stated := strings.Replace(strings.ToUpper(strings.TrimSpace(text)), " ", "T", 1)
	for _, timeLayout := range []string{"15:04", "15:04:05"} {
		for _, dateLayout := range []string{"2006-01-02T", ""} {
			for _, offsetLayout := range []string{"Z07:00", "Z0700", ""} {
				parsed, err := time.ParseInLocation(dateLayout+timeLayout+offsetLayout, stated, time.UTC)
				if err != nil {
					continue
				}
				if dateLayout == "" {
					day := reference
					if offsetLayout != "" {
						day = reference.In(parsed.Location())
					}
					parsed = parsed.AddDate(day.Year(), int(day.Month())-1, day.Day()-1)
				}
				if parsed.Unix() <= 0 {
					return parsed, fmt.Errorf("%s=%q is in the past", flagName, text)
				}
				if offsetLayout != "" {
					return parsed, nil
				}
				instant, err := resolveLocalTime(parsed, reference.Location())
				if err != nil {
					return instant, fmt.Errorf("%s=%q %w", flagName, text, err)
				}
				return instant, nil
			}
		}
	}
	return time.Time{}, fmt.Errorf("%s=%.60q, expected a time such as 16:00, 2027-01-06T16:00 or "+
		"2027-01-06T16:00+01:00", flagName, text)
}

// resolveLocalTime returns the only instant at which a clock in location shows the fields of wall, which is in UTC.
func resolveLocalTime(wall time.Time, location *time.Location) (time.Time, error) {
	// Package time silently uses UTC for a zone that it cannot load.
	zone := strings.TrimPrefix(os.Getenv("TZ"), ":")
	if location.String() == "UTC" && !slices.Contains([]string{"", "UTC", "UTC0"}, zone) {
		return time.Time{}, fmt.Errorf("has no offset, and TZ=%.60q is no known time zone; state the offset", zone)
	}
	var instants []time.Time
	for _, distance := range []time.Duration{-24 * time.Hour, 24 * time.Hour} {
		_, offset := wall.Add(distance).In(location).Zone()
		instant := wall.Add(-time.Duration(offset) * time.Second).In(location)
		if _, actualOffset := instant.Zone(); actualOffset == offset {
			instants = append(instants, instant)
		}
	}
	switch instants = slices.CompactFunc(instants, time.Time.Equal); len(instants) {
	case 0:
		return time.Time{}, errors.New("does not exist in the local time zone, because the clocks go forward; state " +
			"another time or an offset")
	case 1:
		return instants[0], nil
	default:
		return time.Time{}, fmt.Errorf("occurs twice in the local time zone, because the clocks go back; state %s "+
			"or %s",
			instants[0].Format(time.RFC3339), instants[1].Format(time.RFC3339))
	}
}
