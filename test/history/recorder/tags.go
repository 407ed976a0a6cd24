package recorder

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/history"
)

// The checker treats the tags of a stream as the points of another stream: the key
// of a tag is a timestamp, and its removal is a deletion.
const (
	tagHistorySuffix  = "#tags"
	tagKeyCount       = 3
	taggedStreamCount = 8
	tagUpdaterCount   = 2
	tagUpdateInterval = 100 * time.Millisecond
)

// StartTagUpdates adds clients that update and read tags, and a collector that keeps reconnecting with
// the original ones. It needs format version 2, and must not be called concurrently with another method.
func (r *Recorder) StartTagUpdates(ctx context.Context) error {
	tags := map[string]string{}
	var original series.Points
	for key := range int64(tagKeyCount) {
		tags[strconv.FormatInt(key, 10)] = "0"
		original.Times, original.Values = append(original.Times, key), append(original.Values, 0)
	}
	var writes []*history.Write
	for index := range taggedStreamCount {
		// The name is outside r.prefix, because the history does not have the points of these streams.
		stream := series.Named(fmt.Sprintf("tagged/%s%d", r.prefix, index))
		stream.Tags = tags
		r.tagged = append(r.tagged, stream)
		writes = append(writes, &history.Write{Stream: stream.Name + tagHistorySuffix, Producer: "collector", Points: original})
	}
	complete := r.beginWrites(writes...)
	err := r.writeOriginalTags(ctx)
	complete(err)
	if err != nil {
		return err
	}
	r.startLoop(2*tagUpdateInterval, func(*rand.Rand) { _ = r.writeOriginalTags(r.running) }) // No outcome may change a tag.
	r.startLoop(tagUpdateInterval/4, func(random *rand.Rand) { _ = r.readTags(r.lifetime, pick(random, r.tagged)) })
	for range tagUpdaterCount {
		r.startLoop(tagUpdateInterval, r.updateTag)
	}
	return nil
}

func (r *Recorder) writeOriginalTags(ctx context.Context) error {
	writer := r.connection.NewWriter(client.WriterOptions{})
	defer writer.Close()
	set, err := writer.NewStreamSet(r.tagged)
	if err != nil {
		return err
	}
	if _, err := set.Write(ctx, []int64{int64(r.getElapsed())}, make([]float64, len(r.tagged))); err != nil {
		return err
	}
	return writer.Flush(ctx)
}

func (r *Recorder) updateTag(random *rand.Rand) {
	stream, key, value := pick(random, r.tagged), random.Int64N(tagKeyCount), r.lastValue.Add(1)
	write := &history.Write{Stream: stream.Name + tagHistorySuffix, Producer: fmt.Sprintf("tags-%d", value)}
	text := ""
	if random.IntN(5) == 0 {
		write.Deleted = &series.Interval{Start: key, End: key + 1}
	} else {
		text = strconv.FormatInt(value, 10)
		write.Points = series.Points{Times: []int64{key}, Values: []float64{float64(value)}}
	}
	complete := r.beginWrites(write)
	complete(r.connection.UpdateTags(r.lifetime, []series.StreamID{stream.ID}, map[string]string{strconv.FormatInt(key, 10): text}))
}

func (r *Recorder) readTags(ctx context.Context, stream series.Stream) error {
	read := &history.Read{Stream: stream.Name + tagHistorySuffix, Reader: "tags", Interval: series.AllTime}
	return r.recordRead(read, func() error {
		described, err := r.connection.Describe(ctx, []series.StreamID{stream.ID})
		if err != nil || described[0] == nil {
			return err
		}
		for key := range int64(tagKeyCount) {
			if value, err := strconv.ParseFloat(described[0].Tags[strconv.FormatInt(key, 10)], 64); err == nil {
				read.Points.Times, read.Points.Values = append(read.Points.Times, key), append(read.Points.Values, value)
			}
		}
		return nil
	})
}
