package shedding

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Every vote carries the lists of a state, and a narrow link cannot carry long ones. So a list is packed if that is shorter:
//
//	packed sites    a zero byte, count, the codes of the gaps between the ascending sites
//	packed unblocks packed sites, age of the first, the codes of the zigzag differences between the successive slots
//	codes           the order k (1 byte), then the exponential Golomb code of order k of each value, high bit first, padded to a byte

// packedListPrefix is no valid count.
const packedListPrefix = "\x00"

// maxCodeOrder is the bit length of the highest value.
const maxCodeOrder = 29

// getCode returns the code of value, and its length with the leading zeros.
func getCode(value uint64, order int) (code uint64, bitCount int) {
	code = value + 1<<order
	return code, 2*bits.Len64(code) - order - 1
}

func appendCodes(buffer []byte, values []uint64) []byte {
	var bitCounts [maxCodeOrder + 1]int
	for order := range bitCounts {
		for _, value := range values {
			_, bitCount := getCode(value, order)
			bitCounts[order] += bitCount
		}
	}
	order, freeBitCount := slices.Index(bitCounts[:], slices.Min(bitCounts[:])), 0
	buffer = append(buffer, byte(order))
	for _, value := range values {
		for code, bitCount := getCode(value, order); bitCount > 0; bitCount-- {
			if freeBitCount == 0 {
				buffer, freeBitCount = append(buffer, 0), 8
			}
			freeBitCount--
			buffer[len(buffer)-1] |= byte(code>>(bitCount-1)&1) << freeBitCount
		}
	}
	return buffer
}

func (r *fieldReader) readCodes(count int) []uint64 {
	var current, unreadBitCount uint8
	readBit := func() uint64 {
		if unreadBitCount == 0 {
			current, unreadBitCount = r.readByte(), 8
		}
		unreadBitCount--
		return uint64(current >> unreadBitCount & 1)
	}
	order, values := r.readVarint(maxCodeOrder), make([]uint64, count)
	for index := range values {
		code, bitCount := uint64(1), order
		for ; !r.hasFailed && readBit() == 0; bitCount++ {
			r.requireTrue(bitCount < maxCodeOrder)
		}
		for range bitCount {
			code = code<<1 | readBit()
		}
		values[index] = code - 1<<order
	}
	return values
}

func packSites(sites []model.NodeID) []byte {
	gaps, next := make([]uint64, len(sites)), model.NodeID(0)
	for index, site := range sites {
		gaps[index], next = uint64(site-next), site+1
	}
	return appendCodes(appendVarint([]byte(packedListPrefix), len(sites)), gaps)
}

// readPackedSites returns nil, and reads nothing, unless a packed list follows.
func (r *fieldReader) readPackedSites(limit int) (sites []model.NodeID) {
	var isPacked bool
	if r.buffer, isPacked = bytes.CutPrefix(r.buffer, []byte(packedListPrefix)); !isPacked {
		return nil
	}
	var next uint64
	for _, gap := range r.readCodes(r.readCount(limit)) {
		sites, next = append(sites, model.NodeID(next+gap)), next+gap+1
	}
	r.requireTrue(next <= uint64(r.clusterSize))
	return sites
}

func appendShorter(buffer, plain, packed []byte) []byte {
	if len(packed) < len(plain) {
		return append(buffer, packed...)
	}
	return append(buffer, plain...)
}

func appendSites(buffer []byte, sites []model.NodeID) []byte {
	if len(sites) == 0 {
		return buffer
	}
	return appendShorter(buffer, appendSiteDeltas(appendVarint(nil, len(sites)), sites), packSites(sites))
}

func (r *fieldReader) readSites(limit int) []model.NodeID {
	if sites := r.readPackedSites(limit); sites != nil {
		return sites
	}
	return r.readSiteDeltas(r.readCount(limit))
}

func appendUnblocks(buffer []byte, slot model.Slot, unblocks []unblock) []byte {
	if len(unblocks) == 0 {
		return buffer
	}
	sites, differences := []model.NodeID{unblocks[0].site}, []uint64(nil)
	for index, u := range unblocks[1:] {
		difference := u.through - unblocks[index].through
		sites, differences = append(sites, u.site), append(differences, uint64(difference<<1^difference>>63))
	}
	plain := appendList(nil, unblocks, func(buffer []byte, u unblock) []byte {
		return appendVarint(appendVarint(buffer, u.site), slot-u.through)
	})
	return appendShorter(buffer, plain, appendCodes(appendVarint(packSites(sites), slot-unblocks[0].through), differences))
}

func (r *fieldReader) readUnblocks(limit int) []unblock {
	sites := r.readPackedSites(limit)
	if sites == nil {
		return readSortedList(r, limit, func() unblock { return unblock{r.readController(), r.readAge(maxUnblockAge)} }, compareUnblocks)
	}
	unblocks := []unblock{{sites[0], r.readAge(maxUnblockAge)}}
	for index, difference := range r.readCodes(len(sites) - 1) {
		through := unblocks[index].through + (model.Slot(difference>>1) ^ -model.Slot(difference&1))
		r.requireTrue(through <= r.slot && r.slot-through < maxUnblockAge)
		unblocks = append(unblocks, unblock{sites[index+1], through})
	}
	return unblocks
}
