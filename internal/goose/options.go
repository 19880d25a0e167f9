package goose

import (
	"fmt"
	"net"
	"regexp"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// maxApplicationID ends the range of GOOSE. Those from 0x8000 on are for trips, and have the same size.
	maxApplicationID  = 0x3fff
	tripApplicationID = 0x8000
	maxVLAN           = 4094
	maxPriority       = 7
)

// devicePattern leaves the logical device room within the 64 characters of a domain name.
var devicePattern = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9_]{0,31}$`)

// Options holds what the publisher and its ICD file must agree on.
type Options struct {
	// DeviceName is that of the IED. If it is empty, it is GRIDPACT and the controller's ID.
	DeviceName string
	// Destination is a multicast MAC address.
	Destination string
	// ApplicationID is that of the first control block. The others follow it.
	ApplicationID  int
	VLAN, Priority int
}

// NewOptions returns the defaults. The priority is the standard's.
func NewOptions() Options {
	return Options{Destination: "01-0C-CD-01-00-00", ApplicationID: 0x1000, Priority: 4}
}

// identity is a validated Options.
type identity struct {
	Options
	destination net.HardwareAddr
}

func newIdentity(options Options, id model.NodeID) (identity, error) {
	if options.DeviceName == "" {
		options.DeviceName = fmt.Sprint("GRIDPACT", id)
	}
	destination, err := net.ParseMAC(options.Destination)
	const lastFirstID = maxApplicationID - (controlBlockCount - 1)
	switch firstID := options.ApplicationID &^ tripApplicationID; {
	case !devicePattern.MatchString(options.DeviceName) || options.DeviceName == "None":
		err = fmt.Errorf("--goose-ied-name=%q, expected a letter and up to 31 letters, digits or '_', other than None",
			options.DeviceName)
	case err != nil || len(destination) != addressBytes || destination[0]&1 == 0:
		err = fmt.Errorf("--goose-mac=%q, expected a multicast address such as 01-0C-CD-01-00-00", options.Destination)
	case firstID < 0 || firstID > lastFirstID:
		err = fmt.Errorf("--goose-appid=%#04x, expected 0 to %#04x, or 0x8000 to %#04x",
			options.ApplicationID, lastFirstID, tripApplicationID+lastFirstID)
	case options.VLAN < 0 || options.VLAN > maxVLAN:
		err = fmt.Errorf("--goose-vlan=%d, expected 0 to %d", options.VLAN, maxVLAN)
	case options.Priority < 0 || options.Priority > maxPriority:
		err = fmt.Errorf("--goose-priority=%d, expected 0 to %d", options.Priority, maxPriority)
	}
	return identity{options, destination}, err
}
