package node

import (
	"fmt"
	"time"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// inhibitTimes holds when each inhibit was last set, on any interface. The key is the change without its SentAfter.
type inhibitTimes map[backend.Inhibit]time.Time

// admitChange refuses the end of an inhibit that was set after the client can have sent change.
func (t *inhibitTimes) admitChange(change backend.Inhibit) error {
	key := backend.Inhibit{IsForSite: change.IsForSite, Point: change.Point, IsOn: true}
	switch {
	case change.IsOn && *t == nil:
		*t = inhibitTimes{key: time.Now()}
	case change.IsOn:
		(*t)[key] = time.Now()
	case !change.SentAfter.IsZero() && (*t)[key].After(change.SentAfter):
		return fmt.Errorf("%w: the inhibit was set after this request can have been sent; repeat it if it is current", model.ErrRefused)
	}
	return nil
}
