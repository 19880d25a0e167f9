package node

import (
	"net"
	"time"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/inbound"
)

// inhibitOrigin tells when an inhibit was last set, and on which connection.
type inhibitOrigin struct {
	setAt      time.Time
	connection net.Conn
	// otherSetAt is when a connection other than connection last set the inhibit, or zero.
	otherSetAt time.Time
}

// getOtherSetTime returns when a connection other than connection last set the inhibit, or zero.
func (o inhibitOrigin) getOtherSetTime(connection net.Conn) time.Time {
	if connection == o.connection {
		return o.otherSetAt
	}
	return o.setAt
}

// inhibitTimes holds the origin of each inhibit that a client has set, on any interface. The key has only IsForSite and Point.
type inhibitTimes map[backend.Inhibit]inhibitOrigin

// admitChange refuses the end of an inhibit that another connection has set after the client can have sent change.
func (t *inhibitTimes) admitChange(change backend.Inhibit) error {
	key := backend.Inhibit{IsForSite: change.IsForSite, Point: change.Point}
	otherSetAt := (*t)[key].getOtherSetTime(change.Connection)
	switch {
	case change.IsOn && *t == nil:
		*t = inhibitTimes{key: {time.Now(), change.Connection, otherSetAt}}
	case change.IsOn:
		(*t)[key] = inhibitOrigin{time.Now(), change.Connection, otherSetAt}
	case !change.SentAfter.IsZero() && otherSetAt.After(change.SentAfter):
		return inbound.ErrInhibitOrderUnknown
	default:
		delete(*t, key)
	}
	return nil
}
