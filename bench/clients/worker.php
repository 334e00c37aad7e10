<?php
// One PHP worker of the scenario `applications`. Its argument is a task in JSON; see bench/scenarios/applications.py.
// It prints a line once it is ready, reads its start time, and finally prints its result in JSON.
declare(strict_types=1);

require __DIR__ . '/databases.php';

const PRODUCT_COUNT = 1000;
const READS_PER_CHECKOUT_PAGE = 10;
// usleep() returns late, so the worker polls the clock for this long.
const SPIN_S = 0.0002;

function formatProduct(int $key): string
{
    return str_pad("product $key", 500, '.');
}

final class Worker
{
    public array $result = ['reads' => [], 'writes' => [], 'failures' => 0, 'wrong_answers' => 0, 'invoices' => []];
    private array $connections = [];
    private float $startTime = 0;

    public function __construct(private object $task)
    {
    }

    private function getDatabase(string $role): Database
    {
        $class = ['postgresql' => Postgresql::class, 'etcd' => Etcd::class][$this->task->system] ?? Fstore::class;
        return $this->connections[$role] ??= new $class($this->task->{"{$role}_port"});
    }

    /** The next request of the same operation starts now. */
    private function recordLatency(string $kind): void
    {
        $now = microtime(true);
        $this->result[$kind][] = 1000 * ($now - $this->startTime);
        $this->startTime = $now;
    }

    private function readProduct(bool $isLatest): void
    {
        $key = random_int(0, PRODUCT_COUNT - 1);
        // A standby of PostgreSQL may be stale, so a read that must be current goes to the primary.
        $role = $isLatest && $this->task->system === 'postgresql' ? 'primary' : $this->task->read_role;
        $value = $this->getDatabase($role)->readRow("product:$key", $isLatest);
        $this->result['wrong_answers'] += (int) ($value !== formatProduct($key));
        $this->recordLatency('reads');
    }

    private function loadRows(): void
    {
        $rows = ['invoice' => '0'];
        for ($key = 0; $key < PRODUCT_COUNT; $key++) {
            $rows += ["product:$key" => formatProduct($key), "stock:$key" => '1000000'];
        }
        $this->getDatabase('primary')->createTable($rows);
    }

    private function writeOrder(): void
    {
        $this->getDatabase('primary')->writeRow('order:' . bin2hex(random_bytes(8)), formatProduct(0));
        $this->recordLatency('writes');
    }

    /** No other worker sells this product, so a conflict is a wrong answer. */
    private function sellProduct(): void
    {
        [$database, $key] = [$this->getDatabase('primary'), "stock:{$this->task->index}"];
        $stock = $database->readRow($key, false);
        $order = ['order:' . bin2hex(random_bytes(8)) => formatProduct(0)];
        $this->result['wrong_answers'] += (int) !$database->replaceRow($key, $stock, (string) ($stock - 1), $order);
        $this->recordLatency('writes');
    }

    private function takeInvoiceNumber(bool $usesIncrement): void
    {
        $database = $this->getDatabase('primary');
        if ($usesIncrement) {
            $number = $database->incrementRow('invoice');
        } else {
            $number = (int) $database->readRow('invoice', false) + 1;
            if (!$database->replaceRow('invoice', (string) ($number - 1), (string) $number, [])) {
                return;
            }
        }
        $this->result['invoices'][] = $number;
    }

    private function runOperation(): void
    {
        $isSelected = fn (float $percent) => random_int(0, 999_999) < $percent * 10_000;
        match ($this->task->operation) {
            'first-read' => $this->readProduct($this->task->system !== 'fstore'),
            'read' => $isSelected($this->task->write_percent)
                ? $this->writeOrder()
                : $this->readProduct($isSelected($this->task->latest_percent)),
            'checkout-page' => array_map(
                fn (int $number) => $this->readProduct($number === READS_PER_CHECKOUT_PAGE),
                range(1, READS_PER_CHECKOUT_PAGE),
            ),
            'write' => $this->writeOrder(),
            'checkout' => $this->sellProduct(),
            'invoice-cas' => $this->takeInvoiceNumber(false),
            'invoice-increment' => $this->takeInvoiceNumber(true),
        };
    }

    /** With a rate, the latency counts from the intended time, even if the previous operation ends later. */
    private function runOperations(float $firstTime): void
    {
        $endTime = $firstTime + $this->task->seconds;
        $rate = $this->task->rate;
        for ($slot = lcg_value(); ; $slot++) {
            $this->startTime = $rate > 0 ? $firstTime + ($slot + lcg_value() / 4) / $rate : microtime(true);
            if ($this->startTime >= $endTime) {
                return;
            }
            if (microtime(true) > $endTime + TIMEOUT_S) {
                $this->result['failures']++;
                continue;
            }
            usleep((int) max(0, 1e6 * ($this->startTime - SPIN_S - microtime(true))));
            while (microtime(true) < $this->startTime) {
            }
            try {
                $this->runOperation();
            } catch (RedisException | RuntimeException $error) {
                error_log($error->getMessage());
                $this->result['failures']++;
                $this->connections = [];
            }
            if ($this->task->reconnects) {
                $this->connections = [];
            }
        }
    }

    public function runTask(): void
    {
        if ($this->task->operation === 'load') {
            $this->loadRows();
        } elseif (!$this->task->reconnects) {
            array_map(fn ($role) => $this->getDatabase($role)->readRow('invoice', true), ['primary', 'follower']);
        }
        echo "ready\n";
        $this->runOperations((float) fgets(STDIN));
    }
}

$worker = new Worker(json_decode($argv[1]));
$worker->runTask();
echo json_encode($worker->result);
