package iec104

import (
	"context"
	"slices"
	"time"

	"github.com/otfabric/go-iec104/asdu"

	"github.com/mistral-grid/gridpact/internal/fieldbus"
)

// reporter sends the monitored points on one connection.
//
// It has no event queue: it sends the difference between the current state and the reported one. So a
// master that is slow, or has stopped data transfer, gets the current output next, never a backlog of old ones.
// For the same reason, it reads the state for each ASDU only when the window has room for that ASDU.
type reporter struct {
	connection    masterConnection
	station       *fieldbus.Station
	commonAddress asdu.CommonAddr
	// sentPoints holds each point as it was last sent, or as it was at the start of the connection.
	sentPoints pointGroups
}

func newReporter(ctx context.Context, connection masterConnection, station *fieldbus.Station, commonAddress asdu.CommonAddr) *reporter {
	state, _ := station.ReadState(ctx) // An error means that the controller is stopping, which ends the connection.
	return &reporter{connection: connection, station: station, commonAddress: commonAddress, sentPoints: listPoints(state)}
}

// readPoints waits until an ASDU can be sent, and then reads the state.
func (r *reporter) readPoints(ctx context.Context) (fieldbus.State, pointGroups, error) {
	if err := r.connection.waitForWindow(); err != nil {
		return fieldbus.State{}, pointGroups{}, err
	}
	state, err := r.station.ReadState(ctx)
	return state, listPoints(state), err
}

// sendChanges sends the points that differ from sentPoints, in at most as many ASDUs as there are groups.
func (r *reporter) sendChanges(ctx context.Context) (hasSent bool, err error) {
	for range r.sentPoints {
		hasChanged, err := r.sendFirstChangedGroup(ctx)
		if !hasChanged || err != nil {
			return hasSent, err
		}
		hasSent = true
	}
	return hasSent, nil
}

func (r *reporter) sendFirstChangedGroup(ctx context.Context) (hasChanged bool, err error) {
	state, groups, err := r.readPoints(ctx)
	if err != nil {
		return false, err
	}
	for groupIndex, group := range groups {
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
		if r.sentPoints[groupIndex] = group; len(objects) > 0 {
			return true, r.sendObjects(asdu.CauseSpontaneous, 0, objects)
		}
	}
	return false, nil
}

// sendPoints answers request with the current value of the points that isRequested selects, and returns
// their number. Pending changes go first, so that they are also reported with a time tag.
func (r *reporter) sendPoints(ctx context.Context, request *asdu.ASDU, cause asdu.Cause, isRequested func(point) bool) (pointCount int, err error) {
	for groupIndex := range r.sentPoints {
		if !slices.ContainsFunc(r.sentPoints[groupIndex], isRequested) {
			continue
		}
		if _, err := r.sendChanges(ctx); err != nil {
			return 0, err
		}
		_, groups, err := r.readPoints(ctx)
		if err != nil {
			return 0, err
		}
		var objects []asdu.InformationObject
		for index, current := range groups[groupIndex] {
			if isRequested(current) {
				objects, r.sentPoints[groupIndex][index] = append(objects, current.newObject(asdu.Timestamp{})), current
			}
		}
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
