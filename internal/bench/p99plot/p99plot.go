// Package p99plot draws the read p99 of each second of several runs.
package p99plot

import (
	"bytes"
	"fmt"
	"image/color"
	"math"
	"slices"

	"github.com/google/renameio/v2"
	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgimg"

	"github.com/bellhaven-photos/bellstore/internal/bench/history"
)

const (
	panelWidth  = 5.5 * vg.Inch
	panelHeight = 3.8 * vg.Inch
	panelMargin = 0.15 * vg.Inch
	columnCount = 2
	plotDPI     = 144
	// A second whose p99 is a failed read is drawn at maxPlottedMilliseconds.
	minPlottedMilliseconds = 0.1
	maxPlottedMilliseconds = 10_000
)

var colors = [...]color.RGBA{{R: 213, G: 94, A: 255}, {G: 114, B: 178, A: 255}, {G: 158, B: 115, A: 255}, {R: 204, G: 121, B: 167, A: 255}}

// Run is one line. Runs with the same Name share a color.
type Run struct {
	Name    string
	Seconds []history.Window
	// FaultSeconds is the offset of the first fault, which is drawn at zero.
	FaultSeconds float64
}

// Panel is one chart.
type Panel struct {
	Title string
	Runs  []Run
}

// SavePanels writes a PNG file.
func SavePanels(path string, panels []Panel) error {
	if len(panels) == 0 {
		return fmt.Errorf("no run has latencies to draw in %s", path)
	}
	tiles := draw.Tiles{
		Rows: (len(panels) + columnCount - 1) / columnCount, Cols: min(len(panels), columnCount),
		PadX: 2 * panelMargin, PadY: 2 * panelMargin, PadLeft: panelMargin, PadRight: panelMargin, PadTop: panelMargin, PadBottom: panelMargin,
	}
	image := vgimg.NewWith(vgimg.UseWH(panelWidth*vg.Length(tiles.Cols), panelHeight*vg.Length(tiles.Rows)), vgimg.UseDPI(plotDPI))
	for index, panel := range panels {
		chart, err := panel.buildChart()
		if err != nil {
			return err
		}
		chart.Draw(tiles.At(draw.New(image), index%columnCount, index/columnCount))
	}
	var encoded bytes.Buffer
	if _, err := (vgimg.PngCanvas{Canvas: image}).WriteTo(&encoded); err != nil {
		return err
	}
	return renameio.WriteFile(path, encoded.Bytes(), 0o644)
}

func (p Panel) buildChart() (*plot.Plot, error) {
	chart := plot.New()
	chart.Title.Text = p.Title + ", one line per run"
	chart.X.Label.Text, chart.Y.Label.Text = "Seconds since the first fault", "Read p99 in ms (top edge: failed)"
	// The axis is linear in log10, because plot.LogScale reserves a large margin for the axis label.
	var ticks plot.ConstantTicks
	for value := minPlottedMilliseconds; value <= maxPlottedMilliseconds; value *= 10 {
		ticks = append(ticks, plot.Tick{Value: math.Log10(value), Label: fmt.Sprint(value)})
	}
	chart.Y.Tick.Marker = ticks
	chart.Y.Min, chart.Y.Max = ticks[0].Value, ticks[len(ticks)-1].Value
	chart.Legend.Padding = vg.Points(3)
	chart.Add(plotter.NewGrid())
	var names []string
	for _, run := range p.Runs {
		var points plotter.XYs
		for _, second := range run.Seconds {
			milliseconds := min(max(second.P99Milliseconds, minPlottedMilliseconds), maxPlottedMilliseconds)
			points = append(points, plotter.XY{X: float64(second.StartSecond) + 0.5 - run.FaultSeconds, Y: math.Log10(float64(milliseconds))})
		}
		line, err := plotter.NewLine(points)
		if err != nil {
			return nil, err
		}
		if !slices.Contains(names, run.Name) {
			names = append(names, run.Name)
			chart.Legend.Add(run.Name, line)
		}
		line.Color, line.Width = colors[slices.Index(names, run.Name)%len(colors)], vg.Points(1.5)
		chart.Add(line)
	}
	return chart, nil
}
