package config

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"net/netip"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	encodingMagic   = "GPCF"
	encodingVersion = 1
)

// Encode returns the canonical form of a valid configuration, without KeyFile and API:
// two configurations have equal bytes if and only if their normalized forms are equal.
//
// After the magic, every number is an unsigned varint, and a float is the varint of its byte-reversed bits.
// A list or text starts with its length. A duration is in nanoseconds.
//
//	"GPCF" | version | cluster ID | max faults | depth | max excluded | max setpoint | retention | trunk rate
//	confirmation count | min hold | restore step | restore interval | only on release | shadow
//	default link | list of (name, link) | list of zone names | list of acceptors
//	list of (bytes shared with the previous name, rest of the name, IP address, port, zone index, class index + 1 or 0)
//	list of sheddable loads | list of proposal caps + 1, modulo 2^32
//
//	link: rate | delay | jitter | loss | budget | overhead
func Encode(config *Config) []byte {
	encoder := &codec{content: []byte(encodingMagic)}
	encoder.transferConfig(config.Normalize())
	return encoder.content
}

// GetDigest returns the SHA-256 hash of the canonical form.
func (c *Config) GetDigest() [sha256.Size]byte { return sha256.Sum256(Encode(c)) }

// Decode is the inverse of Encode. It refuses content that is invalid or not canonical. KeyFile and API have their defaults.
func Decode(content []byte) (*Config, error) {
	body, found := bytes.CutPrefix(content, []byte(encodingMagic))
	if !found {
		return nil, fmt.Errorf("decode configuration: expected the prefix %q", encodingMagic)
	}
	config, decoder := New(nil, 0), &codec{isDecoding: true, content: body}
	if decoder.transferConfig(config); decoder.failure == nil {
		decoder.failure = config.Validate()
	}
	if decoder.failure == nil && !bytes.Equal(Encode(config), content) {
		decoder.failure = errors.New("the content is not in canonical form")
	}
	if decoder.failure != nil {
		return nil, fmt.Errorf("decode configuration: %w", decoder.failure)
	}
	return config.Normalize(), nil
}

// codec states the layout once for both directions. It writes to the values only while decoding.
type codec struct {
	isDecoding bool
	// content is the output so far, or the rest of the input.
	content []byte
	// failure is the first error. After it, all values decode as 0.
	failure error
}

func (c *codec) setFailure(format string, arguments ...any) {
	if c.content = nil; c.failure == nil {
		c.failure = fmt.Errorf(format, arguments...)
	}
}

// transferVarint writes and returns value, or reads and returns one of at most limit.
func (c *codec) transferVarint(value, limit uint64) uint64 {
	if !c.isDecoding {
		c.content = binary.AppendUvarint(c.content, value)
		return value
	}
	value, length := binary.Uvarint(c.content)
	if length <= 0 || value > limit {
		c.setFailure("a number is truncated or exceeds %d", limit)
		return 0
	}
	c.content = c.content[length:]
	return value
}

func (c *codec) transferCount(value, limit int) int {
	return int(c.transferVarint(uint64(value), uint64(limit)))
}

func assignDecoded[Value any](c *codec, target *Value, value Value) {
	if c.isDecoding {
		*target = value
	}
}

func transferIntegers[Integer ~int | ~int64 | ~uint16 | ~uint32](c *codec, values ...*Integer) {
	for _, value := range values {
		assignDecoded(c, value, Integer(c.transferVarint(uint64(*value), math.MaxInt64)))
	}
}

func (c *codec) transferFloat(value *float64) {
	// The absolute value maps -0 to 0. No valid value is negative.
	reversed := c.transferVarint(bits.ReverseBytes64(math.Float64bits(math.Abs(*value))), math.MaxUint64)
	assignDecoded(c, value, math.Float64frombits(bits.ReverseBytes64(reversed)))
}

func (c *codec) transferBool(value *bool) {
	number := 0
	if *value {
		number = 1
	}
	assignDecoded(c, value, c.transferCount(number, 1) == 1)
}

func (c *codec) transferText(text *string) {
	switch length := c.transferCount(len(*text), maxLabelBytes); {
	case !c.isDecoding:
		c.content = append(c.content, *text...)
	case length > len(c.content):
		c.setFailure("a text of %d bytes is truncated", length)
	default:
		*text, c.content = string(c.content[:length]), c.content[length:]
	}
}

func transferList[Element any](c *codec, list *[]Element, transferElement func(index int, element *Element)) {
	if length := c.transferCount(len(*list), model.MaxControllers); c.isDecoding && length > 0 {
		*list = make([]Element, length)
	}
	for index := range *list {
		transferElement(index, &(*list)[index])
	}
}

func (c *codec) transferLink(link *model.Link) {
	c.transferFloat(&link.RateKbitPerSecond)
	transferIntegers(c, &link.Delay, &link.Jitter)
	c.transferFloat(&link.LossPercent)
	transferIntegers(c, &link.BudgetPerSlot, &link.OverheadBytes)
}

func (c *codec) transferConfig(config *Config) {
	if version := c.transferVarint(encodingVersion, math.MaxUint64); version != encodingVersion {
		c.setFailure("version=%d, expected %d", version, encodingVersion)
	}
	cluster, policy := &config.Cluster, &config.Cluster.Policy
	c.transferText(&config.ClusterID)
	transferIntegers(c, &cluster.MaxFaults, &cluster.Depth, &cluster.MaxExcluded)
	transferIntegers(c, &cluster.MaxSetpointKilowatts)
	transferIntegers(c, &cluster.RetentionSlots)
	c.transferFloat(&cluster.TrunkKbitPerSecond)

	transferIntegers(c, &policy.ConfirmationCount)
	transferIntegers(c, &policy.MinHold)
	transferIntegers(c, &policy.RestoreStepKilowatts)
	transferIntegers(c, &policy.RestoreInterval)
	c.transferBool(&policy.RestoresOnlyOnRelease)
	c.transferBool(&policy.IsShadow)

	c.transferLink(&cluster.Link)
	transferList(c, &config.LinkClasses, func(_ int, class *LinkClass) {
		c.transferText(&class.Name)
		c.transferLink(&class.Link)
	})
	zoneNames, _ := indexZones(config.Controllers)
	transferList(c, &zoneNames, func(_ int, name *string) { c.transferText(name) })
	transferList(c, &cluster.Committee, func(_ int, id *model.NodeID) { transferIntegers(c, id) })
	c.transferControllers(config, zoneNames)
	transferList(c, &policy.SheddableKilowatts, func(_ int, kilowatts *uint32) { transferIntegers(c, kilowatts) })
	transferList(c, &policy.ProposalCaps, func(_ int, kilowatts *uint32) {
		// model.NoProposalCap becomes 0, which takes one byte.
		assignDecoded(c, kilowatts, uint32(c.transferVarint(uint64(*kilowatts+1), math.MaxUint32))-1)
	})
}

func (c *codec) transferControllers(config *Config, zoneNames []string) {
	cluster, previousName := &config.Cluster, ""
	_, classNumbers := config.indexLinks()
	links := []model.Link{cluster.Link}
	for _, class := range config.LinkClasses {
		links = append(links, class.Link)
	}
	transferList(c, &config.Controllers, func(id int, controller *Controller) {
		c.transferName(&controller.Name, previousName)
		previousName = controller.Name
		c.transferAddress(&controller.Address)
		if !c.isDecoding {
			transferIntegers(c, &cluster.Zones[id], &classNumbers[id])
			return
		}
		zone, classNumber := c.transferCount(0, len(zoneNames)), c.transferCount(0, len(links)-1)
		if zone == len(zoneNames) {
			c.setFailure("controllers[%d] has zone index %d, expected less than %[2]d", id, zone)
			return
		}
		controller.Zone, cluster.Zones, cluster.Links = zoneNames[zone], append(cluster.Zones, zone), append(cluster.Links, links[classNumber])
	})
}

func (c *codec) transferName(name *string, previous string) {
	sharedLength := 0
	for sharedLength < min(len(*name), len(previous)) && (*name)[sharedLength] == previous[sharedLength] {
		sharedLength++
	}
	rest := (*name)[sharedLength:]
	sharedLength = c.transferCount(sharedLength, len(previous))
	c.transferText(&rest)
	assignDecoded(c, name, previous[:sharedLength]+rest)
}

func (c *codec) transferAddress(address *netip.AddrPort) {
	hostBytes, port := string(address.Addr().AsSlice()), address.Port()
	c.transferText(&hostBytes)
	transferIntegers(c, &port)
	// Validation refuses the zero address that a wrong length gives.
	host, _ := netip.AddrFromSlice([]byte(hostBytes))
	assignDecoded(c, address, netip.AddrPortFrom(host.Unmap(), port))
}
