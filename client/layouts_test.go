package client

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

func TestLayoutCacheCountsTags(t *testing.T) {
	tags := map[string]string{}
	for index := range series.MaxTagCount {
		tags[strconv.Itoa(index)] = ""
	}
	cache := newLayoutCache(1, 0)
	cache.limitBytes = 1 << 20
	for index := range 1000 {
		stream := series.Named(strconv.Itoa(index))
		stream.Tags = tags
		expected := cache.getLayout(stream)
		require.Same(t, expected, cache.getLayout(stream))
		require.LessOrEqual(t, len(cache.layouts), 256) // A map of 64 strings has over 4 KiB.
	}
}
