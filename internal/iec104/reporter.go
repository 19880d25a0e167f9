package iec104

import (
	"context"
	"sync"
	"time"

	"github.com/otfabric/go-iec104/asdu"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/fieldbus"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// reporter sends the monitored points on one connection.
//
// It has no event queue: it sends the difference between the current state and the reported one. So a
// master that is slow, or has stopped data transfer, gets the current output next, never a backlog of old ones.
type reporter struct {
	connection    masterConnection
	station       *fieldbus.Station
	commonAddress asdu.CommonAddr

	// mutex is held from reading a state until it is sent, so that an older state never follows a newer one.
	mutex sync.Mutex
	// sentPoints holds each point as it was last sent, or as it was at the start of the connection.
	sentPoints pointGroups
}

func newReporter(ctx context.Context, connection masterConnection, station *fieldbus.Station, commonAddress asdu.CommonAddr) *reporter {
	state, _ := station.ReadState(ctx) // An error means that the controller is stopping, which ends the connection.
	return &reporter{connection: connection, station: station, commonAddress: commonAddress, sentPoints: listPoints(state)}
}

// reportChanges sends spontaneous reports until changes is closed. It also polls once per slot,
// for the points that are not part of the output and for a master that restarts data transfer.
func (r *reporter) reportChanges(ctx context.Context, changes <-chan backend.Output) {
	ticker := time.NewTicker(model.SlotDuration)
	defer ticker.Stop()
	for isOpen := true; isOpen; {
		select {
		case _, isOpen = <-changes:
		case <-ticker.C:
		}
		r.mutex.Lock()
		_ = r.sendChanges(ctx) // Points that were not sent still differ at the next poll.
		r.mutex.Unlock()
	}
}

// sendChanges reads the state, and sends the points that differ from sentPoints. The caller holds mutex.
func (r *reporter) sendChanges(ctx context.Context) error {
	state, err := r.station.ReadState(ctx)
	if err != nil {
		return err
	}
	// sentPoints is updated after each ASDU, because STOPDT can come between two.
	for groupIndex, group := range listPoints(state) {
		var objects []asdu.InformationObject
		for index, current := range group {
			previous := r.sentPoints[groupIndex][index]
			if current.pointValue == previous.pointValue {
				continue
			}
			changedAt := state.At
			if current.kilowatts != previous.kilowatts && current.changedAt > previous.changedAt {
				changedAt = current.changedAt
			}
			objects = append(objects, current.newObject(asdu.Timestamp{Time: time.Unix(0, int64(changedAt)), Invalid: !state.ClockVerified}))
		}
		if err := r.sendObjects(ctx, asdu.CauseSpontaneous, 0, objects); err != nil {
			return err
		}
		r.sentPoints[groupIndex] = group
	}
	return nil
}

// sendPoints answers request with the current value of the points that isRequested selects, and returns
// their number. Pending changes go first, so that each change is also reported with a time tag.
func (r *reporter) sendPoints(ctx context.Context, request *asdu.ASDU, cause asdu.Cause, isRequested func(point) bool) (pointCount int, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := r.sendChanges(ctx); err != nil {
		return 0, err
	}
	for _, group := range r.sentPoints {
		var objects []asdu.InformationObject
		for _, current := range group {
			if isRequested(current) {
				objects = append(objects, current.newObject(asdu.Timestamp{}))
			}
		}
		if err := r.sendObjects(ctx, cause, request.Originator, objects); err != nil {
			return 0, err
		}
		pointCount += len(objects)
	}
	return pointCount, nil
}

// sendObjects sends objects of one type in one ASDU, unless there are none.
func (r *reporter) sendObjects(ctx context.Context, cause asdu.Cause, originator uint8, objects []asdu.InformationObject) error {
	if len(objects) == 0 {
		return nil
	}
	message := asdu.New(cause, r.commonAddress, objects...)
	message.Originator = originator
	return r.connection.Send(ctx, message)
}
