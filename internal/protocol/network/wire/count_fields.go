package wire

import (
	"math"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// countFields holds the fields of a model.Counts but Complete, in the form that varies least between slots: the datagrams,
// the bytes beyond their fixed size, the datagrams that start no call, and the rounds with the hops. Differences wrap around.
type countFields [4]uint32

const fixedDatagramBytes = model.HeaderOverheadBytes + MinDatagramBytes

func splitCounts(counts *model.Counts) countFields {
	return countFields{
		counts.Datagrams, counts.Bytes - counts.Datagrams*fixedDatagramBytes, counts.Datagrams - counts.Calls,
		// Up to 3 rounds and 31 hops take one byte.
		uint32(counts.Hops&31) | uint32(counts.Rounds)<<5 | uint32(counts.Hops>>5)<<13,
	}
}

func (f *countFields) joinCounts() model.Counts {
	return model.Counts{
		Datagrams: f[0], Bytes: f[1] + f[0]*fixedDatagramBytes, Calls: f[0] - f[2],
		Rounds: uint8(f[3] >> 5), Hops: uint8(f[3]&31 | f[3]>>13<<5),
	}
}

// codeCountSeries codes the fields of length counts: those of the first as they are, and the others as zigzag differences from
// the counts before. Unless length is 1, a bitmap comes first. It has 4 bits for each counts, and those that are 0 omit a 0.
func (c *coder) codeCountSeries(length int, getCounts func(index int) *model.Counts) {
	bitmapOffset, bitmap := len(c.buffer), "\x0f"
	if length > 1 {
		bitmap = string(make([]byte, (length+1)/2))
		c.codeFixedString(&bitmap, len(bitmap))
	}
	var fields countFields
	for index := range length {
		for field, value := range splitCounts(getCounts(index)) {
			mask, encoded := byte(1)<<(index%2*len(fields)+field), uint64(value)
			if index > 0 {
				encoded = encodeZigzag(int64(int32(value - fields[field])))
			}
			if !c.isDecoding && length > 1 && encoded != 0 {
				c.buffer[bitmapOffset+index/2] |= mask
			} else if bitmap[index/2]&mask == 0 {
				continue
			}
			if codeUnsigned(c, &encoded, math.MaxUint32); index > 0 {
				encoded = uint64(decodeZigzag(encoded))
			}
			fields[field] += uint32(encoded)
		}
		if c.isDecoding {
			*getCounts(index) = fields.joinCounts()
		}
	}
}

// hasUsualTotals reports whether the totals are those of the slots before the certificate's anchor, newest first, and have
// its toggles. With the certificate of its own slot, a verdict usually has only one.
func (m *Verdict) hasUsualTotals() bool {
	for index, total := range m.Totals {
		if total.Slot != m.Certificate.Anchor-1-model.Slot(index) || total.LaterSlotCount != model.Slot(index) || !slices.Equal(total.Toggles, m.Certificate.Toggles) {
			return false
		}
	}
	return len(m.Totals) == 1 || len(m.Totals) > 1 && m.Certificate.Anchor != m.Slot
}

// codeTotals codes the number of totals, the slot and the toggles of each, and then their counts. It omits what areUsual implies.
func (c *coder) codeTotals(m *Verdict, areUsual bool) {
	certificate, count := &m.Certificate, len(m.Totals)
	codeDefault(c, areUsual && certificate.Anchor == m.Slot, &count, 1, func(count *int) { codeUnsigned(c, count, MaxTotals) })
	if c.isDecoding && count > 0 {
		m.Totals = make([]Total, count)
	}
	for index := range m.Totals {
		total := &m.Totals[index]
		codeDefault(c, areUsual, &total.Slot, certificate.Anchor-1-model.Slot(index), c.codeSlot)
		c.require(total.Slot >= 0)
		codeDefault(c, areUsual, &total.LaterSlotCount, model.Slot(index), func(count *model.Slot) { codeUnsigned(c, count, MaxTotals-1) })
		codeDefault(c, areUsual, &total.Toggles, certificate.Toggles, func(toggles *roster.Set) {
			difference := toggles.Toggle(certificate.Toggles)
			if c.codeMembers(&difference); c.isDecoding && !slices.Equal(difference, certificate.Toggles) {
				*toggles = difference.Toggle(certificate.Toggles)
			}
		})
	}
	c.codeCountSeries(count, func(index int) *model.Counts { return &m.Totals[index].Counts })
}
