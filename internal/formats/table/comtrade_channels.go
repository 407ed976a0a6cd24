package table

import (
	"cmp"
	"fmt"
	"math"
	"strings"

	"github.com/phasordb/phasordb/series"
)

const (
	maxChannelIDLength = 128
	maxUnitLength      = 32
	maxStationLength   = 64
	digitalWordBits    = 16
)

// comtradeColumn is a column, with what its values imply for its channels.
type comtradeColumn struct {
	Column
	minimum, maximum float32 // Of the finite values.
	// minInterval is the least time between two values in nanoseconds, or 0 without two. lastTime applies if hasValue is set.
	minInterval uint64
	lastTime    int64
	hasValue    bool
	// bitCount is the number of its digital channels. It becomes 0 at a value that they cannot represent, such as an absent one.
	bitCount int
}

func newCOMTRADEColumn(column Column) comtradeColumn {
	return comtradeColumn{Column: column, minimum: math.MaxFloat32, maximum: -math.MaxFloat32, bitCount: len(column.BitNames)}
}

func (c *comtradeColumn) observeValue(value float64) {
	if rounded := float32(value); math.Abs(float64(rounded)) <= math.MaxFloat32 {
		c.minimum, c.maximum = min(c.minimum, rounded), max(c.maximum, rounded)
	}
	if c.bitCount > 0 && (value < 0 || value >= float64(int(1)<<c.bitCount) || value != math.Trunc(value)) {
		c.bitCount = 0
	}
}

// observePoint returns an error if value is finite, but its float32 is infinite or can be the marker of a missing value.
func (c *comtradeColumn) observePoint(timestamp int64, value float64) error {
	if c.observeValue(value); math.IsNaN(value) {
		return nil
	}
	if interval := uint64(timestamp - c.lastTime); c.hasValue && (c.minInterval == 0 || interval < c.minInterval) {
		c.minInterval = interval
	}
	c.lastTime, c.hasValue = timestamp, true
	if math.Abs(float64(float32(value))) >= math.MaxFloat32 && !math.IsInf(value, 0) {
		return series.Errorf(series.CodeInvalid, "stream %q has the value %v, which exceeds the float32 of COMTRADE; select another format", c.Name, value)
	}
	return nil
}

// hasAnalogChannel is false only if one digital channel represents the column completely.
func (c *comtradeColumn) hasAnalogChannel() bool { return c.bitCount != 1 }

// comtradeChannels lists the indexes of the columns that have an analog channel, and of those that have digital ones.
type comtradeChannels struct {
	analogIndexes, digitalIndexes []int
	digitalCount                  int
}

func selectChannels(columns []comtradeColumn) (channels comtradeChannels) {
	for index, column := range columns {
		if column.hasAnalogChannel() {
			channels.analogIndexes = append(channels.analogIndexes, index)
		}
		if column.bitCount > 0 {
			channels.digitalIndexes = append(channels.digitalIndexes, index)
			channels.digitalCount += column.bitCount
		}
	}
	return channels
}

func (c comtradeChannels) countDigitalBytes() int {
	return (c.digitalCount + digitalWordBits - 1) / digitalWordBits * 2
}

// formatLines returns the lines of a configuration that count and describe the channels.
func (c comtradeChannels) formatLines(columns []comtradeColumn) []string {
	var names []channelName
	for _, index := range c.analogIndexes {
		names = append(names, channelName{columns[index].Name, columns[index].IsComputed})
	}
	for _, index := range c.digitalIndexes {
		names = columns[index].appendDigitalNames(names)
	}
	channelIDs := createChannelIDs(names)
	lines := []string{fmt.Sprintf("%d,%dA,%dD", len(names), len(c.analogIndexes), c.digitalCount)}
	for offset, index := range c.analogIndexes {
		column := columns[index]
		if column.minimum > column.maximum {
			column.minimum, column.maximum = 0, 0
		}
		lines = append(lines, fmt.Sprintf("%d,%s,,,%s,%s,%s,0,%.7G,%.7G,%s", offset+1, channelIDs[offset],
			toField(cmp.Or(column.Unit, "NONE"), maxUnitLength), formatDecimal(cmp.Or(column.Multiplier, 1)), formatDecimal(column.Offset),
			column.minimum, column.maximum, column.formatTransformer()))
	}
	for offset, id := range channelIDs[len(c.analogIndexes):] {
		lines = append(lines, fmt.Sprintf("%d,%s,,,0", offset+1, id))
	}
	return lines
}

// formatTransformer returns the primary factor, the secondary factor and the side of the values.
func (c *comtradeColumn) formatTransformer() string {
	if c.TransformerRatio == 0 {
		return "1,1,P"
	}
	return formatDecimal(c.TransformerRatio) + ",1,S"
}

func (c *comtradeColumn) appendDigitalNames(names []channelName) []channelName {
	if c.bitCount == 1 {
		return append(names, channelName{text: c.Name})
	}
	for bit, name := range c.BitNames {
		names = append(names, channelName{text: c.Name + "/" + cmp.Or(name, fmt.Sprint("bit", bit))})
	}
	return names
}

// findStation returns the station on which the columns agree, or else the longest path that their names share.
func findStation(columns []comtradeColumn) string {
	if len(columns) == 0 {
		return ""
	}
	station, parent := columns[0].Station, columns[0].Name
	for _, column := range columns {
		if column.Station != station {
			station = ""
		}
		if column.IsComputed { // A slash in an expression is no path.
			parent = ""
		}
		for parent != "" && !strings.HasPrefix(column.Name, parent+"/") {
			parent = parent[:max(0, strings.LastIndexByte(parent, '/'))]
		}
	}
	return cmp.Or(station, parent)
}

// findLineFrequency returns the nominal frequency on which the columns agree, or 0 for an unknown one.
func findLineFrequency(columns []comtradeColumn) (result float64) {
	for _, column := range columns {
		frequency := cmp.Or(column.NominalFrequency, inferNominalFrequency(column.Column, float64(column.maximum)))
		if frequency != 0 && result != 0 && frequency != result {
			return 0
		}
		result = cmp.Or(result, frequency)
	}
	return result
}

// inferNominalFrequency returns 50 or 60 for a column of frequencies whose maximum is near that value, and otherwise 0.
func inferNominalFrequency(column Column, maximum float64) float64 {
	const toleranceHertz = 3
	isFrequency := strings.EqualFold(column.Unit, "Hz") || strings.Contains(strings.ToLower(column.Name), "freq")
	for _, nominal := range []float64{50, 60} {
		if isFrequency && math.Abs(maximum-nominal) <= toleranceHertz {
			return nominal
		}
	}
	return 0
}

// toField removes the commas that the format cannot quote, and keeps the last
// maxLength characters, which are the most specific part of a stream name.
func toField(text string, maxLength int) string {
	characters := []rune(strings.ReplaceAll(text, ",", ";"))
	return string(characters[max(0, len(characters)-maxLength):])
}
