package s3_test

import (
	"bytes"
	"database/sql"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/s3/index/indextest"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

var (
	objectSize    = flag.Int("object-size", 20_000, "bytes of each object of BenchmarkPeers")
	putCount      = flag.Int("put-count", 2000, "objects that BenchmarkPeers stores in each run")
	getDuration   = flag.Duration("get-duration", 5*time.Second, "duration of each GET run of BenchmarkPeers")
	concurrency   = flag.Int("concurrency", 64, "concurrent requests of BenchmarkPeers")
	largeKeyCount = flag.Int("key-count", 10_000_000, "keys in the large index of BenchmarkIndexSize")
)

const runCount = 3

func computeMedian[Value ~int64 | float64](values []Value) float64 {
	return float64(slices.Sorted(slices.Values(values))[len(values)/2])
}

// dataset gives each object other bytes, as a window of one random buffer.
type dataset struct {
	source []byte
	size   int
}

func (d dataset) getContent(number int) []byte { return d.source[number : number+d.size] }

// presignAll signs outside the measurement, so that the driver takes little of the cores that it shares.
func (d dataset) presignAll(b *testing.B, target system, method string) (urls []string) {
	presigner := s3.NewPresignClient(target.Client, s3.WithPresignExpires(6*time.Hour))
	for number := range runCount * *putCount {
		key := fmt.Sprintf("%d/%d/%d.jpg", d.size, number%100, number)
		var presigned *v4.PresignedHTTPRequest
		var err error
		if method == http.MethodPut {
			presigned, err = presigner.PresignPutObject(b.Context(), &s3.PutObjectInput{Bucket: benchmarkBucket, Key: &key})
		} else {
			presigned, err = presigner.PresignGetObject(b.Context(), &s3.GetObjectInput{Bucket: benchmarkBucket, Key: &key})
		}
		require.NoError(b, err)
		urls = append(urls, presigned.URL)
	}
	return urls
}

// measureRate runs closed-loop clients until selectNext returns false, and verifies the bytes of each GET.
func (d dataset) measureRate(b *testing.B, target system, method string, urls []string, selectNext func() (number int, exists bool)) float64 {
	var requestCount atomic.Int64
	var clients errgroup.Group
	startTime := time.Now()
	for range *concurrency {
		clients.Go(func() error {
			received := bytes.NewBuffer(make([]byte, 0, d.size+bytes.MinRead))
			for number, exists := selectNext(); exists; number, exists = selectNext() {
				body, expected := d.getContent(number), []byte(nil)
				if method == http.MethodGet {
					body, expected = nil, body
				}
				response, err := target.httpClient.Do(newRequest(b, method, urls[number], body))
				if err != nil {
					return err
				}
				received.Reset()
				_, err = io.Copy(received, response.Body)
				if response.Body.Close(); err != nil || response.StatusCode != http.StatusOK || !bytes.Equal(expected, received.Bytes()) {
					return fmt.Errorf("%s on %s: status %d, error %w, body %.200q", method, target.name, response.StatusCode, err, received)
				}
				requestCount.Add(1)
			}
			return nil
		})
	}
	require.NoError(b, clients.Wait())
	return float64(requestCount.Load()) / time.Since(startTime).Seconds()
}

// measureRates alternates between the systems, and returns the rate of each run by system name.
func (d dataset) measureRates(b *testing.B, systems []system, method string) map[string][]float64 {
	rates, urls := map[string][]float64{}, map[string][]string{}
	for _, target := range systems {
		urls[target.name] = d.presignAll(b, target, method)
	}
	for run := range runCount {
		for _, target := range systems {
			var putNumber atomic.Int64
			deadline := time.Now().Add(*getDuration)
			rates[target.name] = append(rates[target.name], d.measureRate(b, target, method, urls[target.name], func() (int, bool) {
				if method == http.MethodGet {
					return rand.IntN(runCount * *putCount), time.Now().Before(deadline)
				}
				number := int(putNumber.Add(1)) - 1
				return run**putCount + number, number < *putCount
			}))
		}
	}
	for _, target := range systems {
		fmt.Printf("%s of %d bytes on %-18s %.0f per second\n", method, d.size, target.name, rates[target.name])
	}
	return rates
}

func reportPeerRatios(b *testing.B, method string, rates map[string][]float64) {
	peerRate := max(computeMedian(rates["minio"]), computeMedian(rates["seaweedfs"]))
	for _, database := range []string{"postgres", "sqlite"} {
		b.ReportMetric(computeMedian(rates["bellstore-"+database])/peerRate, database+"-"+method+"/faster-peer")
	}
}

// BenchmarkPeers compares PUT rates, and GET rates of uniformly chosen, erasure-coded objects, and reports the ratios of
// the medians to the faster peer. Run it with -benchtime 1x, with minio and weed on PATH.
func BenchmarkPeers(b *testing.B) {
	cluster := harness.Start(b, localcluster.Config{MasterCount: 1})
	systems := []system{
		{startGateway(b, cluster, indextest.StartPostgres(b).CreateDatabase(b)), "bellstore-postgres", cluster.SealAll},
		{startGateway(b, cluster, indextest.NewSQLiteURL(b)), "bellstore-sqlite", nil},
	}
	for _, target := range systems {
		_, err := target.CreateBucket(b.Context(), &s3.CreateBucketInput{Bucket: benchmarkBucket})
		require.NoError(b, err)
	}
	systems = append(systems, startMinIO(b), startSeaweed(b))
	objects := dataset{harness.GenerateContent(*objectSize + runCount**putCount), *objectSize}
	reportPeerRatios(b, http.MethodPut, objects.measureRates(b, systems, http.MethodPut))
	for _, target := range systems {
		if target.encode != nil {
			target.encode()
		}
	}
	reportPeerRatios(b, http.MethodGet, objects.measureRates(b, systems, http.MethodGet))
}

// firstKeyNumber gives all keys of fillIndex one length.
const firstKeyNumber = 1_000_000_000

func formatFilledKey(number int) string {
	return fmt.Sprintf("users/%d/2027/01/IMG_0001.jpg", firstKeyNumber+number)
}

// fillIndex copies the only row of objects to keyCount keys, and returns the size of the database in bytes.
func fillIndex(b *testing.B, indexURL string, keyCount int) (size int64) {
	driver, source, bytesType, sizeQuery := "pgx", indexURL, "BYTEA", `SELECT pg_total_relation_size('objects')`
	if path, isSQLite := strings.CutPrefix(indexURL, "sqlite://"); isSQLite {
		driver, source, bytesType, sizeQuery = "sqlite", path+"?_pragma=busy_timeout(10000)", "BLOB", `SELECT page_count * page_size FROM pragma_page_count, pragma_page_size`
	}
	database, err := sql.Open(driver, source)
	require.NoError(b, err)
	defer database.Close()
	_, err = database.Exec(fmt.Sprintf(`WITH RECURSIVE numbers(n) AS (SELECT %d UNION ALL SELECT n + 1 FROM numbers WHERE n < %d),
		template AS MATERIALIZED (SELECT * FROM objects)
		INSERT INTO objects SELECT bucket, CAST('users/' || n || '/2027/01/IMG_0001.jpg' AS %s), size, etag, modification_time, photos, attributes FROM template, numbers;
		ANALYZE`, firstKeyNumber, firstKeyNumber+keyCount-1, bytesType))
	require.NoError(b, err)
	require.NoError(b, database.QueryRow(sizeQuery).Scan(&size))
	return size
}

// BenchmarkIndexSize compares the median times of single requests with 10,000 keys and with -key-count. All keys name
// one photo, so only the index differs. Run it with -benchtime 1x.
func BenchmarkIndexSize(b *testing.B) {
	cluster := harness.Start(b, localcluster.Config{MasterCount: 1})
	content, keyCounts := harness.GenerateContent(20_000), []int{10_000, *largeKeyCount}
	for name, createDatabase := range map[string]func(testing.TB) string{"sqlite": indextest.NewSQLiteURL, "postgres": indextest.StartPostgres(b).CreateDatabase} {
		var gateways []*gateway
		for _, keyCount := range keyCounts {
			g := startGateway(b, cluster, createDatabase(b))
			require.Equal(b, http.StatusOK, g.sendSigned(b, http.MethodPut, *benchmarkBucket, nil).status)
			require.NoError(b, g.tryPut(b.Context(), benchmarkBucket, "template", content))
			fmt.Printf("%s with %d keys: %d bytes per key\n", name, keyCount, fillIndex(b, g.indexURL, keyCount)/int64(keyCount))
			gateways = append(gateways, g)
		}
		for operation, query := range map[string]string{"get": "/", "list": "?list-type=2&start-after=", "list-prefixes": "?delimiter=%2F&list-type=2&prefix=users%2F&start-after="} {
			durations := make([][]time.Duration, len(gateways))
			for range 500 {
				for position, g := range gateways {
					startTime := time.Now()
					result := g.sendSigned(b, http.MethodGet, *benchmarkBucket+query+formatFilledKey(rand.IntN(keyCounts[position]-1001)), nil)
					durations[position] = append(durations[position], time.Since(startTime))
					require.True(b, bytes.Equal(content, result.body) || bytes.Contains(result.body, []byte("<KeyCount>1000<")), "%.300s", result.body)
				}
			}
			small, large := computeMedian(durations[0]), computeMedian(durations[1])
			fmt.Printf("%s %s: %v with %d keys, %v with %d\n", name, operation, time.Duration(small), keyCounts[0], time.Duration(large), keyCounts[1])
			b.ReportMetric(large/small, name+"-"+operation+"-ratio")
		}
	}
}
