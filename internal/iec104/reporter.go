package iec104

import (
	"cmp"
	"context"
	"slices"

	"github.com/otfabric/go-iec104/asdu"

	"github.com/mistral-grid/gridpact/internal/fieldbus"
)

// reporter sends the monitored points on one connection.
//
// Without an event cursor, it sends the difference between the current state and the reported one. So a
// master that is slow, or has stopped data transfer, gets the current output next, never a backlog of old ones.
// For the same reason, it reads the state for each ASDU only when the window has room for that ASDU.
type reporter struct {
	connection    masterConnection
	station       *fieldbus.Station
	commonAddress asdu.CommonAddr
	// sentPoints holds each point as it was last sent, or as it was at the start of the connection.
	sentPoints fieldbus.Pages
	// historyVersion is that of history before the last complete comparison with sentPoints.
	history        *reportHistory
	historyVersion uint64
	// events is nil unless the master gets buffered events.
	events *fieldbus.EventCursor
}

func newReporter(ctx context.Context, connection masterConnection, station *fieldbus.Station, commonAddress asdu.CommonAddr, history *reportHistory) *reporter {
	state, _ := station.ReadState(ctx) // An error means that the controller is stopping, which ends the connection.
	r := &reporter{connection: connection, station: station, commonAddress: commonAddress, sentPoints: state.ListPoints(), history: history}
	history.recordPoints(slices.Concat(r.sentPoints...))
	r.historyVersion = history.getVersion()
	return r
}

// resumeReports follows STARTDT con. It makes sendChanges repeat the points that other connections have reported meanwhile.
func (r *reporter) resumeReports() {
	if r.events != nil {
		r.events.SkipDelivered()
	} else {
		r.history.markOverwritten(r.sentPoints, r.historyVersion)
	}
}

// readPoints waits until an ASDU can be sent, and then reads the state.
func (r *reporter) readPoints(ctx context.Context) (fieldbus.State, fieldbus.Pages, error) {
	if err := r.connection.waitForWindow(); err != nil {
		return fieldbus.State{}, nil, err
	}
	state, err := r.station.ReadState(ctx)
	return state, state.ListPoints(), err
}

// sendChanges sends the next event, or the points that differ from sentPoints, in at most as many ASDUs as there are pages.
func (r *reporter) sendChanges(ctx context.Context) (hasSent bool, err error) {
	if r.events != nil {
		hasSent, _, err = r.sendEvent(ctx)
		return hasSent, err
	}
	version := r.history.getVersion()
	defer func() {
		if err == nil {
			r.historyVersion = version
		}
	}()
	for _, page := range r.sentPoints {
		if len(page) == 0 {
			continue
		}
		hasChanged, err := r.sendFirstChangedPage(ctx)
		if !hasChanged || err != nil {
			return hasSent, err
		}
		hasSent = true
	}
	return hasSent, nil
}

func (r *reporter) sendFirstChangedPage(ctx context.Context) (hasChanged bool, err error) {
	state, pages, err := r.readPoints(ctx)
	if err != nil {
		return false, err
	}
	for pageIndex, page := range pages {
		objects := convertChanges(state.ListChanges(r.sentPoints[pageIndex], page))
		if r.sentPoints[pageIndex] = page; len(objects) > 0 {
			r.history.recordPoints(page)
			return true, r.sendObjects(asdu.CauseSpontaneous, 0, objects)
		}
	}
	return false, nil
}

// sendEvent sends the next buffered event. If there is none, it returns the current points.
func (r *reporter) sendEvent(ctx context.Context) (hasSent bool, points fieldbus.Pages, err error) {
	if err := cmp.Or(r.connection.waitForWindow(), r.events.RecordChanges(ctx)); err != nil {
		return false, points, err
	}
	snapshot := r.events.ReadEvents(fieldbus.AllBlocks, 1)
	if len(snapshot.Events) == 0 {
		return false, snapshot.Points, nil
	}
	next := snapshot.Events[0]
	r.events.SkipEvents(next.Receipt)
	cause, objects := convertEvent(next)
	if err = r.sendObjects(cause, 0, objects); err == nil {
		r.connection.callAfterAcknowledgement(func() { r.events.MarkDelivered(next.Receipt) })
	}
	return true, nil, err
}

// flushChanges sends the pending changes, and returns the current points once an ASDU can be sent.
func (r *reporter) flushChanges(ctx context.Context) (fieldbus.Pages, error) {
	for r.events != nil {
		if hasSent, points, err := r.sendEvent(ctx); !hasSent || err != nil {
			return points, err
		}
	}
	if _, err := r.sendChanges(ctx); err != nil {
		return nil, err
	}
	_, points, err := r.readPoints(ctx)
	return points, err
}

// sendPoints answers request with the current value of the points that isRequested selects, and returns
// their number. Pending changes go first, so that they are also reported with a time tag.
func (r *reporter) sendPoints(ctx context.Context, request *asdu.ASDU, cause asdu.Cause, isRequested func(fieldbus.PointID) bool) (pointCount int, err error) {
	state, err := r.station.ReadState(ctx)
	if err != nil {
		return 0, err
	}
	for pageIndex, page := range state.ListPoints() {
		if !slices.ContainsFunc(page, func(point fieldbus.Point) bool { return isRequested(point.PointID) }) {
			continue
		}
		pages, err := r.flushChanges(ctx)
		if err != nil {
			return 0, err
		}
		var objects []asdu.InformationObject
		for _, current := range pages[pageIndex] {
			if !isRequested(current.PointID) {
				continue
			}
			objects = append(objects, newObject(current, asdu.Timestamp{}))
			if index := fieldbus.FindPoint(r.sentPoints[pageIndex], current.PointID); index >= 0 {
				r.sentPoints[pageIndex][index] = current
			}
		}
		if len(objects) == 0 {
			continue
		}
		r.history.recordPoints(pages[pageIndex])
		if err := r.sendObjects(cause, request.Originator, objects); err != nil {
			return 0, err
		}
		pointCount += len(objects)
	}
	return pointCount, nil
}

// sendObjects sends objects of one type in one ASDU.
func (r *reporter) sendObjects(cause asdu.Cause, originator uint8, objects []asdu.InformationObject) error {
	message := asdu.New(cause, r.commonAddress, objects...)
	message.Originator = originator
	return r.connection.sendMessage(message)
}
