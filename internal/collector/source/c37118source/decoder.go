package c37118source

import (
	"fmt"
	"maps"
	"strconv"

	"github.com/phasordb/phasordb/internal/collector/source"
	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/series"
)

// startTag carries Decoder.Start among the tags of a schema, because release 0.5.0 cannot read a further field.
const startTag = "configuration_start"

// addStartTag does not modify tags.
func addStartTag(tags map[string]string, start int64) map[string]string {
	if start == 0 {
		return tags
	}
	extended := map[string]string{startTag: strconv.FormatInt(start, 10)}
	maps.Copy(extended, tags)
	return extended
}

// Decoder converts the batches of one schema to values.
type Decoder struct {
	// Device has the name and the tags of the device file.
	Device     series.Stream
	ConfigType c37118.FrameType
	Config     *c37118.Config
	// Start is the result of Options.RecordConfig, or 0.
	Start      int64
	frameBytes int
}

// NewDecoder takes the schema of a Receiver's batch.
func NewDecoder(schema source.Schema) (*Decoder, error) {
	device, configType, body, err := schema.Decode()
	if err != nil {
		return nil, err
	}
	config, err := c37118.ParseConfig(c37118.FrameType(configType), body)
	if err != nil {
		return nil, err
	}
	start, _ := strconv.ParseInt(device.Tags[startTag], 10, 64)
	delete(device.Tags, startTag)
	return &Decoder{device, c37118.FrameType(configType), config, start, source.TimeBytes + 1 + config.DataBytes()}, nil
}

// AppendFrames appends the time of each frame to times. To values, it appends the frame's time quality, and then its Config.AppendValues.
func (d *Decoder) AppendFrames(times []int64, values []float64, batch source.Batch) ([]int64, []float64, error) {
	if expected := batch.FrameCount * d.frameBytes; len(batch.Frames) != expected {
		return nil, nil, fmt.Errorf("a batch of device %q has %d bytes of frames, expected %d", d.Device.Name, len(batch.Frames), expected)
	}
	for frameTime, frame := range batch.AllFrames() {
		times, values = append(times, frameTime), d.Config.AppendValues(append(values, float64(frame[0])), frame[1:])
	}
	return times, values, nil
}
