package backend

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/config"
)

// ShareControllers replaces the list of controllers of a view that is not published yet with that
// of other, if they are equal. Most epochs keep the list, which takes 120 bytes per controller.
func (c *Configuration) ShareControllers(other *config.Config) {
	if slices.Equal(c.Content.Controllers, other.Controllers) {
		c.Content.Controllers = other.Controllers
		c.Names, c.ZoneNames = c.Content.ListNames()
	}
}
