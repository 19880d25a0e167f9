package config

import (
	"fmt"
	"math"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// LinkClass is the name of a link that controllers share.
type LinkClass struct {
	Name string
	Link model.Link
}

func validateLinkClasses(classes []LinkClass) error {
	isUsed := map[string]bool{}
	for _, class := range classes {
		if err := validateLabel("a name in link_classes", class.Name); err != nil {
			return err
		}
		if isUsed[class.Name] {
			return fmt.Errorf("link_classes.%s is repeated", class.Name)
		}
		if err := class.Link.Validate(); err != nil {
			return fmt.Errorf("link_classes.%s.%w", class.Name, err)
		}
		isUsed[class.Name] = true
	}
	return nil
}

// indexLinks returns the links other than the default in the order of their first use, each with a distinct name,
// and for each controller 0 if it has the default link, or else its class index plus 1.
func (c *Config) indexLinks() (classes []LinkClass, numbers []int) {
	names, isUsed := map[model.Link]string{}, map[string]bool{}
	for _, class := range c.LinkClasses {
		if isUsed[class.Name] = true; names[class.Link] == "" {
			names[class.Link] = class.Name
		}
	}
	numbers, numbersByLink := make([]int, c.Cluster.GetSize()), map[model.Link]int{c.Cluster.Link: 0}
	for id, link := range c.Cluster.Links {
		if _, found := numbersByLink[link]; !found {
			// A generated name is made of the link's figures, so that it survives changes to other links.
			name := names[link]
			if name == "" {
				name = fmt.Sprintf("%.0fk_%.0fms", link.RateKbitPerSecond, timeutil.ConvertToMilliseconds(link.Delay))
				if link.IsEdge {
					name += "_edge"
				}
				for suffix, prefix := len(classes)+1, name; isUsed[name]; suffix++ {
					name = fmt.Sprint(prefix, "_", suffix)
				}
			}
			classes, isUsed[name] = append(classes, LinkClass{name, link}), true
			numbersByLink[link] = len(classes)
		}
		numbers[id] = numbersByLink[link]
	}
	return classes, numbers
}

// ConvertToDuration rounds to nanoseconds. It maps NaN and values that would overflow to a duration that validation refuses.
func ConvertToDuration(milliseconds float64) time.Duration {
	if !(math.Abs(milliseconds) < 1e12) {
		return model.Never
	}
	return time.Duration(math.Round(milliseconds * float64(time.Millisecond)))
}

// linkDocument holds the keys of a link. A nil field keeps the value of the link to which they are applied.
type linkDocument struct {
	RateKbitPerSecond  *float64 `yaml:"rate_kbit_s"`
	DelayMilliseconds  *float64 `yaml:"delay_ms"`
	JitterMilliseconds *float64 `yaml:"jitter_ms"`
	LossPercent        *float64 `yaml:"loss_percent"`
	BudgetPerSlot      *int     `yaml:"budget_per_slot"`
	OverheadBytes      *int     `yaml:"overhead_bytes"`
	IsMetered          *bool    `yaml:"metered"`
	IsEdge             *bool    `yaml:"edge"`
	CPUFactor          *float64 `yaml:"cpu_factor"`
}

func newLinkDocument(link model.Link) linkDocument {
	return linkDocument{
		&link.RateKbitPerSecond, new(timeutil.ConvertToMilliseconds(link.Delay)), new(timeutil.ConvertToMilliseconds(link.Jitter)),
		&link.LossPercent, &link.BudgetPerSlot, &link.OverheadBytes, &link.IsMetered, &link.IsEdge, &link.CPUFactor,
	}
}

func getValueOr[Value any](pointer *Value, fallback Value) Value {
	if pointer == nil {
		return fallback
	}
	return *pointer
}

func (d linkDocument) applyTo(base model.Link) model.Link {
	return model.Link{
		RateKbitPerSecond: getValueOr(d.RateKbitPerSecond, base.RateKbitPerSecond),
		Delay:             ConvertToDuration(getValueOr(d.DelayMilliseconds, timeutil.ConvertToMilliseconds(base.Delay))),
		Jitter:            ConvertToDuration(getValueOr(d.JitterMilliseconds, timeutil.ConvertToMilliseconds(base.Jitter))),
		LossPercent:       getValueOr(d.LossPercent, base.LossPercent),
		BudgetPerSlot:     getValueOr(d.BudgetPerSlot, base.BudgetPerSlot),
		OverheadBytes:     getValueOr(d.OverheadBytes, base.OverheadBytes),
		IsMetered:         getValueOr(d.IsMetered, base.IsMetered),
		IsEdge:            getValueOr(d.IsEdge, base.IsEdge),
		CPUFactor:         getValueOr(d.CPUFactor, base.CPUFactor),
	}
}
